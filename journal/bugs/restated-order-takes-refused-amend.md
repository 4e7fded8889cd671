# A restated order was taken to have accepted an amend, and outlived a kill

**Found by** an outside test.

**How it showed.** A bid of 100 was restated to 60. An amend's refusal was lost, and a status echoed the amend's ClOrdID with the true terms. The client was told Replaced, and every cancel named the refused amend.

**Cause.** Whatever differed from the former terms counted as the amend's.

**Fix.** Only the amend's own terms accept it at once. Others wait for the third answer, which keeps the terms that cover them, and of two that do, those with the nearer limit. Cancels then go under both names.

**Test.** `Matrices.ARestatedOrderIsNotTakenForItsAmend`.

**Cost.** If a Replaced is lost and the venue has changed the amend's terms, the client waits seven seconds. One cancel of such an order is refused.
