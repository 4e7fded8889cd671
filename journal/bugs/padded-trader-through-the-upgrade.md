# A kill misses a padded trader's order that rested through the upgrade

**Found by** a review. It is still open, at a simulated exchange only.

**How it shows.** An order of the trader `"ANN "` rests through the upgrade. `kill trader ANN --cancel` leaves it live.

**Cause.** Names are now trimmed, and that exchange stored only a hash of the name as it was given. An adapter has the name, and trims it.

**Why it stays.** A hash can't be trimmed, and the exchange hears only hashes. Each kill would have to carry one for every possible padding. Cancel such orders by account.

**Test.** `KnownIssueAtAVenue.ASimulatedExchangeCancelsForATraderWhoseNameWasPadded`, which is expected to fail.

**Cost.** Such an order can trade after its trader's kill. It stays charged, and the trader's new orders are blocked.
