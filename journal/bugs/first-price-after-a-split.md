# The first price after a split was believed, or doubted from the old shares

**Found by** an outside test, on real processes.

**How it showed.** After a split to 50, a false 55 made 41,000 of room. A true 60 stopped a sound short, as if the new shares might be at 100.

**Cause.** A first price within 15% of the stated one was confirmed. Any other kept the old shares' price in its span.

**Fix.** The course begins again at the stated price, and the first price is judged from there like any other.

Likewise the close from before a loaded dividend stayed in doubt, as a new feed's first value ends none. It now does if it is the stated price, and the feed has given no other since that was stated.

**Test.** `FirstPriceAfterASplit`, and `RevisedJump.ANewFeedThatBeginsAtTheStatedPriceLeavesTheOldCloseInNoDoubt`.

**Cost.** A real gap of 3 to 15% on that morning waits a minute, as on any other.
