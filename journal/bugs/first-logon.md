# The first Logon wiped the day's trades, or booked an earlier day's

**Found by** an outside test.

**How it showed.** With `reset_at`, the first Logon asked for a reset, and the venue dropped the morning's 9,500 shares with no alert. Without it, a venue that keeps a week resent yesterday's sale, which was booked on top of the founding positions.

**Cause.** The drop copy's proved time began at the first Logon, and the founding stated no cutoff. Mending only the first would have caused the second.

**Fix.** Proved time begins with the founding's business date. The first Logon keeps the numbers, and a reset or gap fill in it is a gap from then. An earlier day's trade is left out if the venue also sent it on an earlier day, and is otherwise held. Holding them all, as after a load, would stop every account of a firm whose venue resends a week.

**Test.** `FirstLogon.*`, `Founding.*`.

**Cost.** A first start at a venue that insists on a reset needs its list of trades, `quiet_hours` or an operator. A firm's own link must leave out earlier days itself, by `Adapter::business_date`.
