# The audit called a capped account's unearned gain a leak

**Found by** the simulator.

**How it showed.** An account with a cap sold part of a holding, and the price then fell. If no run had seen the fill by the end, the audit reported `leaked_budget`:
the ledger held more than the exposure, by what the sale had gained.

**Cause.** The audit was wrong. A cap is on equity, so a gain above it buys no room, and the ledger leaves it out. The audit's exposure took it off.

**Fix.** Where a cap lowers the limit, the most that the ledger may hold leaves out what fills have gained. The least that it must hold is as before, and so is
every test of overspending. A cap that equity passes only with the gain is not in the history, so that case would still be reported.

**Test.** `CappedDeficit.ASaleBeforeAFallBuysNoRoomAndLeaksNothing` in `tests/simulation`.

**Cost.** None in the product. In a capped account, the audit can miss a leak that is smaller than that gain.
