# The audit called a capped account's unearned gain a leak

**Found by** the simulator.

**How it showed.** An account with a cap sold part of a holding, and the price then fell. If no run had seen the fill by the end, the audit reported `leaked_budget`:
the ledger held more than the exposure, by what the sale had gained.

**Cause.** The audit was wrong. A cap is on equity, so a gain above it buys no room, and the ledger leaves it out. The audit's exposure took it off.

**Fix.** Where a cap lowers the limit, the exposure leaves out what fills have gained. At first only the most that the ledger may hold did, and only in the run test.
A review found that this passed a ledger that credited the gain, or leaked less than it, and still convicted one whose portfolio's margin had risen as well.
Now both bounds move, in both tests. A cap that equity passes only with the gain is not in the history, so that case would still be reported.

**Test.** `CappedDeficit.ASaleBeforeAFallBuysNoRoomAndLeaksNothing` in `tests/simulation`, and the two `Rule.UnderACap` tests in `tests/audit`.

**Cost.** None.
