# A gateway with no descriptor to spare spun in silence

**Found by** reading the code against accept(2).

**How it showed.** At its limit of open files, the check's thread took a whole core, and the log said nothing.

**Cause.** A listener stays readable after EMFILE.

**Fix.** It is left alone until the next tick, and the log gives the cause.

**Test.** `Server.WithNoDescriptorToSpareSleepsAndAcceptsOnceItHasOne`.

**Cost.** None.
