# A second restart called a resting order cancelled

**Found by** an outside test.

**How it showed.** A venue took an amend 20 s after its gateway had ended, and the program heard `amended`. It restarted again and followed the order. It was told `cancelled`, and never heard the fill that came later.

**Cause.** After so late an answer the records keep the order under its former token. Only the first follower knew that. The second asked about the amend's token, under which nothing rested.

**Fix.** The records' reply says that the answer was late. The follower then goes back to the former token, and counts all that was heard against that.

**Test.** `Following.ASuccessorThatWasToldOfALateAmendFindsTheOrderUnderItsFormerToken`.

**Cost.** A program that leaves out the former version, against the manual, hears nothing of that order.
