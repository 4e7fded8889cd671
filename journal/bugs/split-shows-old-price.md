# New shares were shown at the old price

**Found by** an outside test, on real processes.

**How it showed.** After a 2:1 split, with the feed still at the close, `what-if` gave an equity of 800,000 for 200,000. After 1:10, `account` gave a room of -698,000 for 110,000. No order passed.

**Cause.** Reports used the ledger's last tick, which is in the old shares until the stock trades.

**Fix.** A stock that awaits its price is reported at the stated one. Its holder's row goes by the last run and the open orders alone.

**Test.** `RevisedJump.ASplitLeavesTheRunsFiguresOnShowUntilItsFirstPrice`.

**Cost.** That row shows no other move or fill meanwhile. The account is stopped, and flagged `limit_pending`.
