# True deficits were missed

**Found by** outside tests.

**How it showed.** A bid and an offer in two sectors stayed open at twice the limit, with no alert (pair-orders-hide-deficit). So
did a bid whose gateway was away at a withdrawal (bid-stays-open-in-deficit).

**Cause.** Only four scenarios were probed, and only for half a lease term after the limit changed.

**Fix.** The exchanges' orders are valued in every scenario, and a change of the limit waits for its ruling however long that
takes.

**Test.** `DeficitProof.APairOfOrdersHidesNone` and `DeficitProof.OneIsFoundHoweverLongGatewaysWereAway`.

**Cost.** As for [false deficits](fall-cancels-the-stop-loss.md).
