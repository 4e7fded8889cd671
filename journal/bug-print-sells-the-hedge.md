# Under a bad print, a reduce-only order sold a hedge (partly fixed)

**Found by** an outside test.

**How it showed.** With the stock printed 30% high, an account's protective puts seemed worthless, and a reduce-only sale of them passed. At the
true price its margin was then 250% of its equity.

**Cause.** No reduce-only order was charged for the price that had lasted, so that a full account could close in a real crash.

**Fix.** That holds only if the account's holdings on the underlying can't lose in the same move as the order.

**Still open.** A gateway knows holdings only by their slopes in each underlying, so it doesn't see that one hedges another name.
Charging every close for the old price would let a full account sell only a part of its holding in a real
crash. The ledger knows the holdings, but could only withhold the right to close, from accounts with ample room too.

**Test.** `BadPrint.AReduceOnlySaleOfAHedgeIsChargedForThePriceThatHadLasted`. Expected to fail:
`KnownIssueInAPrint.AReduceOnlySaleOfOneLegOfAPairIsChargedForTheTruePrice`.

**Cost.** For `gain_wait` after a real jump, a full account may be refused the close of a hedge.
