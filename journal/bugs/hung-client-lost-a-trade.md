# A client that hung lost a Trade

**Found by** a review.

**How it showed.** A FIX client hung, a Trade came, and the client was killed. It logged on with a reset, and never heard of the fill.

**Cause.** A message counted as told once the client's machine had acknowledged its bytes. A machine does that for a program that reads nothing.

**Fix.** A connection that is reset, times out, is closed for slow reading or ends with a TestRequest unanswered takes that back, for all that was sent from 2 s before the
client's last message on. A program that ends with input unread always resets its connections.

Counting only what a later message of the client's confirms would need no such signs. But every nightly stop and reset would then repeat an idle client's last trades.

**Test.** `FixHang.*`, `Receipts.AClientThatEndsWithInputUnreadHasAborted`.

**Cost.** More messages come again with PossResend after such an end. A client whose heartbeats go on while its reader hangs shows no sign, and nor does one whose gateway stops first. Those must keep their numbers: `KnownIssue.ATradeThatAHungClientsMachineTookComesAgainThoughItsGatewayStoppedFirst`.
