# The audit could not fail the short bounds on prices

**Found by** a review.

**How it showed.** Approvals over the true limit after 5 ms were counted, but the run was clean. Credit limits were judged at the kindest prices of the whole run, so a move that never counted would have passed.

**Cause.** A history did not tell a node that lacked its core from one that ignored a price.

**Fix.** While a history is recorded, feeds, relays, ledgers and gateways trace each turn in which news may have waited for half a millisecond. Both bounds grow by exactly those stalls, and give way to the long ones only around a fault.
The credit audit marks holdings every 250 ms.

**Test.** `Unhindered` plants a breach of each bound, and of each excuse.

**Cost.** One reading of the clock for each turn, only while a history is recorded. A busy ledger's long turns count as stalls, so at full load the rule catches little. The seeds have no stalls.
