# After a restart in the night, a withdrawal was judged at the last load's price

**Found by** an outside test.

**How it showed.** A stock fell from 100 to 90, the day closed, and the ledgers were restarted with the feed at rest. `withdraw` paid 95,000 where 10,000 was spare.

**Cause.** Stale prices will do while the day is closed. But a node that has heard no price has the opening one, and not the last.

**Fix.** In a closed day, a holding whose price the leader has not heard counts at the close that the books noted, and an option at its noted volatility.
The room is unknown if that close was in doubt, or if the account also needs buying power.

**Test.** `NightWithdrawal.IsJudgedAtTheClose`.

**Cost.** In those two cases a withdrawal needs `--confirm` until the load or the feed's return.
