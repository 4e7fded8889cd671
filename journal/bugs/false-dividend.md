# A load took a short holder's withdrawal for a dividend

**Found by** an outside test.

**How it showed.** The stock rose from 100 to 120 after hours. All day the feed then published 100 for it, and equity of 22,000 read 62,000.

**Cause.** The gap was measured from the feed's latest price.

**Fix.** It is measured from the close, if that is lower.

**Test.** `Night.ARiseAfterTheCloseIsNoDividend`.

**Cost.** None.
