# A kill failed although the operator had stopped the exchange node

**Found by** an outside test.

**How it showed.** A script stopped the adapter with `down`, and gave `kill --cancel`. Release 0.4.0 exited with 0 and a warning, and the cancels went out at the next start. Now it exited with 3.

**Cause.** Since [a kill that could cancel nothing](kill-without-books-exits-0.md), all unconfirmed cancels gave 3. That included the one case in which the tool can see why, and that they will be sent.

**Fix.** `down` leaves a note in an exchange node's lock file, which its next start ends. If every exchange node has one on this machine, with its folder and no standby, the kill only warns. A node that has crashed, is elsewhere or has refused its books still gives 3.

**Test.** `Commands.AKillLeavesItsCancelsOnlyToExchangesThatAnOperatorHasStopped`.

**Cost.** In that case orders can be live after an exit code of 0, as in 0.4.0.
