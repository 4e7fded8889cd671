# `Client` lost a cancel when its connection broke

**Found by** an outside test.

**How it showed.** The cancel was neither sent again nor refused, and the order traded. One for an order in doubt could
also be refused just before that order arrived.

**Cause.** The client kept no record of its cancels.

**Fix.** It keeps each until its outcome, and sends it again after a break. A refusal while orders of that incarnation
are in doubt is held back, and the cancel repeated once they are settled. A mass cancel is refused at a break.

**Test.** `Binary.ACancelThatABreakSwallowedIsSentAgainAndAMassCancelIsRefused`,
`Binary.ACancelIsNotRefusedWhileItsOrderMayStillArrive`.

**Cost.** After a break, a cancel whose order filled first may still get its refusal.
