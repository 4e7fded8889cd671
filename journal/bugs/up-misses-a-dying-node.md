# `up` waited in vain for a node that had just been killed

**Found by** an outside test.

**How it showed.** `kill -9` of an archiver, followed at once by `up`, hung until its timeout.

**Cause.** The dying process still held its lock, so `up` took it for running, and never looked again.

**Fix.** While some node does not answer, `up` starts any that it has not started and whose lock is free.

**Test.** `Commands.UpStartsANodeThatWasStillDyingWhenItLooked`.

**Cost.** None.
