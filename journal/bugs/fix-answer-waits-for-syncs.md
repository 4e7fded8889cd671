# A FIX answer waits for two syncs (open)

**Found by** a review of [the fix for power cuts](fix-power-cut.md), whose cost this is.

**How it shows.** An order over FIX is answered after milliseconds, and not within 50 us.

**Cause.** The order's ClOrdID is synced before the check, and the answer before it is sent.

**Why it stays.** Without the first sync, a gateway that lost power would check a resent order again, and it could trade twice. Without the second it would
give one sequence number to two messages, or forget an order that its client was told of. Both were seen before that fix. The keepers' journal could stand in for the
local disk, but that is a round trip and a sync too. Only memory that outlives a power cut would take neither.

**Test.** `KnownIssueInFix.AnAnswerWaitsForNoSync`, which is expected to fail.

**Cost.** The other ways in are not affected.
