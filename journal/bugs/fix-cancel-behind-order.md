# A FIX cancel right behind a waiting order was rejected

**Found by** an outside test.

**How it showed.** The cancel got a BusinessMessageReject, and the order went live and traded.

**Cause.** A cancel needs the order's token, and only a mass cancel knew how to wait for one.

**Fix.** A single cancel waits in the same way. If the order is denied, the cancel gets an OrderCancelReject.

**Test.** `FixCancels.OneRightBehindAWaitingOrderWaitsForItsAnswer`.

**Cost.** None.
