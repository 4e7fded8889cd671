# A dividend that a579be9 loaded counts twice after an upgrade that night (open)

**Found by** a review.

**How it shows.** The holders have the cash, and the feed repeats the old close until the stock trades.

**Cause.** That release's load did not mark the close as superseded.

**Why there is no fix.** The mark needs the feed's close and the holders' cash before the load. a579be9 noted no closes, and the checkpoint keeps neither
the old books nor the load's changes. The same files again change no cash, so they show no dividend. Preferring the statement's price for every stock would
undo a real move after the close. Upgrade before the night's load.

**Test.** `Night.ADividendThatAnEarlierReleaseLoadedCountsOnce`, which is expected to fail.
