# A stop that an unseen dip had triggered could be amended past its collar

**Found by** a review.

**How it showed.** A sale's stop at 95 with a limit of 101 was triggered by a dip that its gateway missed, and rested. An amend to a stop and limit of 50 passed the collar, and could trade at once.

**Cause.** The gateway took a stop for waiting unless it had seen the market reach it.

**Fix.** It need not see the dip. A triggered order whose limit is through the market fills, so only one whose limit is at or behind the market can rest live. Such a stop
counts as triggered: an amend to a worse price, with its stop ahead of the market, is rejected.

**Test.** `LiveStop.OneThatCouldRestKeepsItsCollarThoughNoDipWasSeen`.

**Cost.** Such a stop must be cancelled and sent anew. An amend can still cross a triggered order's fill, or meet one that rests through the feed's price for want of a buyer.
