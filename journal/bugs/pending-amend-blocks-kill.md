# An amend that the venue held kept every cancel back

**Found by** an outside test.

**How it showed.** No cancel or kill was sent for the order, which then filled. One such amend also kept all of a dead
gateway's cancel-on-disconnect orders live.

**Cause.** A cancel waited without limit to learn the order's name, and so did the closing of a login.

**Fix.** After a second the cancel goes under both names, and "unknown order" ends nothing meanwhile. A login's orders
are cancelled at the first request to close it, though its list still waits.

**Test.** `Unanswered.AnAmendDelaysACancelForOnlyASecond`, `Unanswered.AnAmendKeepsNoOtherOrderOfADeadGatewayLive`.

**Cost.** The venue rejects one of the two cancels.
