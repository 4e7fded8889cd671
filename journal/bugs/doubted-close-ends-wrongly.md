# A doubted close was replaced by a night's price, or never ended

**Found by** outside tests of [an earlier fix](bad-print-settles-expiry.md).

**How it showed** A stock closed at 78 after a jump, and fell on to 62, at which puts were assigned. With the feed off, `unrestrict` did not end the
doubt.

**Cause** The close gave way to any price that came to be believed, and was looked at only while prices were fresh.

**Fix** It gives way only to a price that is nearer to the one before the jump. `unrestrict` ends the doubt by itself.

**Test** `BriefDoubts.ACloseStandsIfThePriceGoesOnTheSameWay` in `tests/days`, `DoubtedClose.IsConfirmedWithoutAFeed`.

**Cost** None.
