# An amend whose refusal was lost never settled

**Found by** an outside test.

**How it showed.** The order session broke as the venue refused an amend, and the refusal was gap-filled. Each status had the former terms, under the ClOrdID in force.
The client stayed at Pending Replace. After its gateway's next restart the login could not close, so its budget stayed taken and its fills went untold.

**Cause.** Only an answer under the amend's own ClOrdID could give the amend up.

**Fix.** The third answer rejects the amend under an earlier name too, if it has the former terms. Under the name in force, so does one that fits both terms.
Pending Replace still decides nothing. Other terms than the former have [their own rule](amend-shown-without-its-name.md).

**Test.** `Matrices.AnswersUnderTheNameInForceRejectAnAmendInTheEnd`.

**Cost.** If a venue holds an amend for seven seconds without showing it as pending, and then takes it, the order is cancelled.
