# The audit counted orders that could no longer trade

**Found by** seed 1242.

**How it showed.** An account seemed to go 4.25 over its limit, with one exchange away and gateways killed again and again.

**Cause.** Dead gateways had approved sales that never reached the other exchange, which had since closed their logins. The ledger rightly freed them. The audit ended such orders only once every exchange had closed the login.

**Fix.** The trace of a reclaim comes for each part of it, and names the exchanges that are still awaited. The seeds check that no part comes while the lease runs.

**Test.** `LongAbsence.FreesAnOrderThatNeverReachedAnotherExchange`.

**Cost.** None.
