# Two processes of one gateway could call a traded order Rejected

**Found by** a review.

**How it showed.** By reading: a gateway is cut off, and is started again on another machine. Its client repeats an order to both. The new process trades it, and the old one rejects it.

**Cause.** A holder is sure of its FIX session for a lease term after each save, because a successor first waits for 1.5 terms of silence. But a gateway takes its own
sessions at once, so that a restart is quick.

**Fix.** A session's journal names its holder's gateway and ring file. Only one process can lock that file, so a restart on the same ring still waits for nothing.
With the same gateway and another ring, the new holder fences the old one at once, and then serves nothing for 1.5 terms. It writes its own name only after that, so a second restart can't cut the wait short.

**Test.** `FixTakeover.ASecondProcessOfOneGatewayChecksNothingWhileTheFirstMayBeSure`.

**Cost.** After a reboot, the first Logon takes up to 1.5 s longer. The journal has one more kind of record, which earlier releases pass over.
