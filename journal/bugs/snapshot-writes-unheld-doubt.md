# A snapshot wrote a doubted price of something that nobody held

**Found by** a review.

**How it showed.** By reading. Loading that snapshot would make a bad print the stated close.

**Cause.** Only a doubt of something held refuses a snapshot, and the rest took the feed's last price.

**Fix.** They take the last price that was believed.

**Test.** `Decisions.ASnapshotHasTheLastBelievedPriceOfWhatNobodyHolds`.

**Cost.** If the move was real, the snapshot lacks it.
