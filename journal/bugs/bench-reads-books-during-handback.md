# The bench read its final books while a shard was being handed back

**Found by** ten seeds of `chaos` with three ledger nodes.

**How it showed.** Two runs reported thousands of `leaked_budget` violations, about 2 s after their last order.

**Cause.** The bench, not the ledger. A crowded node hands a shard back after 3 quiet seconds, which can be just after the cluster has come to rest. Until every
gateway has reported, the new leader holds all that the old one had allotted to its lender.

**Fix.** The books count only if the same leaders are at rest before and after the reading. If that isn't so within 10 s they are judged as they are, so a real leak still fails.
In eight more runs the change of leader was seen once, and no run had a violation.

**Test.** `FinalBooks.*` in `tests/bench`.

**Cost.** None.
