# Under a bad print, a reduce-only order sold a hedge

**Found by** an outside test.

**How it showed.** With the stock printed 30% high, an account's protective puts seemed worthless, and a reduce-only sale of them passed. At the
true price its margin was then 250% of its equity.

**Cause.** No reduce-only order was charged for the price that had lasted, so that a full account could close in a real crash.

**Fix.** That holds only if the account's holdings on the underlying can't lose in the same move as the order.

**A hedge of another name.** A gateway doesn't see those, so the ledger has to. While the account has room at the print, nothing is needed: the print
has taken more from that room than the close is spared. A bid at a low print can fill only at a gain. But in deficit, orders use what can't deepen the
print's own deficit. A pair that was short a stock printed at twice its price bought it all back, which left it 5,000 over its true limit. The ledger now
also works out what the closes lose at the price that had lasted. Where only a part of them fits there, it leaves room for that part of their charge.
Charging every close for the old price would have let a full account sell only a part of any holding in a real crash.

**Test.** `BadPrint.AReduceOnlySaleOfAHedgeIsChargedForThePriceThatHadLasted`, `MisprintedPair`, and
`BadPrint.AReduceOnlySaleOfOneLegOfAPairMakesNoRoomAtTheTruePrice`. The last two replace a test that asked for the larger charge, in an account that
no close could have overdrawn.

**Cost.** For `gain_wait` after a real jump, a full account may be refused the close of a hedge, as it would have been before the jump.
