# A gain on fills since the run was room at once

**Found by** an outside test, on real processes.

**How it showed.** With no risk worker, an account whose limit was 12,100 bought 1,000 shares at 100. After a confirmed rise to 110, orders that need 20,880 in all were approved. They fit the true limit, but not the last run's.

**Cause.** Fills count at present prices, so that they net with each other and with the holdings that they close. Only a cap left their net gain out.

**Fix.** A valuation takes the net gain off the run's room, but never below zero. Treating it as a cap would have put this account in deficit by the margin that the rise adds. The look at prices between valuations credits no gain.

**Test.** `GainOnFills`, and `Rooms.AreNeverAboveTheTrueRoomOrTheRunsInAnyScenario`. `SmallGain.NorOnFillsSinceTheRun` and `Room.GivesUpNoMoreThanThePricesDoubt` had demanded that room, and now demand the opposite.

**Cost.** Orders that need the gain are refused until the next run, and not blocked. A rise can stop a full buyer until then, by the margin that it adds.
