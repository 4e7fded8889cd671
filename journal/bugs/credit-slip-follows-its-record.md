# Under any credit limit, a busy gateway came to refuse every order

**Found by** an outside test, on real processes.

**How it showed.** After some seconds at 25,000 orders a second, every order got `journal_behind`, for good and with no alert.

**Cause.** The check published an answer's record in the ring, and then filed its credit slip. An agent that read the record in between found no slip, and waited
for that one ever after. Meanwhile each order counted twice, which only refuses. But the agent also stopped testing amends against what their orders held, so
an amend after a [free one](free-amend-pays-for-the-next.md) could pass a limit.

**Fix.** The slip is filed first. The other things that the check hands to the agent were read for the same mistake. Labels, blockers and spent loans go before their record,
and a handling is committed with it. The record of a right to trade follows its approval, but the order only counts twice until it is read.

**Test.** `CreditSlip`, on two threads. The simulator has none, and the thread sanitizer sees no race between atomics.

**Cost.** None.
