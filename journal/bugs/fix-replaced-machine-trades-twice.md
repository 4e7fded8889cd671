# A replaced machine took its FIX sessions for new

**Found by** an outside test.

**How it showed.** An order that had traded was sent again with PossResend to a gateway on a replaced machine, and
traded again.

**Cause.** `up` took a missing clients file for a new cluster, and left the mark which says that no session has existed
yet.

**Fix.** Only the machine that made the cluster's secret leaves the mark.

**Test.** `Provision.AMachineThatWasGivenTheSecretDoesNotTakeItsFixSessionsForNew`.

**Cost.** None.
