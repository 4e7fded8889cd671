# A gain on fills since the run is room at once (open)

**Found by** an outside test, on real processes.

**How it showed.** With no risk worker, an account whose limit was 12,100 bought 1,000 shares at 100. After a confirmed rise to 110, orders that need 20,880 in all were approved. They fit the true limit, but not the last run's.

**Cause.** Fills count at present prices, so that they net with each other and with the holdings that they close. Only a cap leaves their net gain out.

**Fix.** None yet, and none has been built. Withholding the net gain at a valuation is not enough, as the cheap look at prices between valuations credits it too. Without that credit, every account with a fill
is valued again at each rise, and a full one is stopped by the margin that the rise adds. That cost has not been measured.

**Test.** `KnownIssueOfRoom.AGainOnFillsIsNoRoomBeforeTheNextRun`, which is expected to fail.

**Cost.** None.
