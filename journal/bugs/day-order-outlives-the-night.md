# Commands took an absent exchange's orders for cancelled

**Found by.** An outside test.

**How it showed.** An exchange node was down from `close-day` to `open-day`, and a day order traded the next day. `kill
--cancel` reported plain success with an adapter that was down.

**Cause.** Cancels are repeated only while their cause stands, and nobody asked whether they had arrived.

**Fix.** `open-day` waits until every exchange has no day order without a cancel, and `revive` until a kill's cancels
are done, unless they are given `--confirm`. `kill --cancel` names each exchange that has not confirmed.

**Test.** `Decisions.NoCommandTakesAnAbsentExchangesOrdersForCancelled`.

**Cost.** With an exchange node down, or a shard that has missed the close, opening takes `--confirm`, and so may the
revive of a kill that cancels. A kill's report waits up to a second for an absent exchange; the stop does not.
