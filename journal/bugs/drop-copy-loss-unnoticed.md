# A gap or a cut of the drop copy went unnoticed

**Found by** an outside test.

**How it showed.** An outside trade was gap-filled with no alert. A cut showed only after 10 s. In both cases the
account spent its old room.

**Cause.** Only the order session was watched for gaps and silence.

**Fix.** A gap fill or unplanned reset raises an alert, and every open order is asked about. [A later fix](drop-copy-gap.md)
also stops the accounts. A silent drop copy is probed, and orders are refused if it
doesn't answer.

**Test.** `VenueSession.AGapInTheDropCopyIsALoss`, `VenueSession.ASilentDropCopyIsProbed`.

**Cost.** A TestRequest every 0.75 s on a quiet drop copy.
