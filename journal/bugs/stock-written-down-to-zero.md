# A stock that was written down to 0 kept its last price

**Found by** an outside test.

**How it showed.** A statement priced a halted stock at 0. The load needed no confirming, and equity read 110,000 for a stated
10,000.

**Cause.** A load looked for a step in a price only if both sides were above 0. It then valued the old books at 0 too, and saw no
jump, while the feed's last price went on counting.

**Fix.** A step to or from 0 makes the stock and its holders wait, and is checked as a jump.

**Test.** `Night.AWriteDownToZeroIsAJumpAndStopsTheHoldersUntilThereIsAPrice`.

**Cost.** The holders are refused until `delist`, `unrestrict` or a low price from the feed.
