# A restart of the console left no trace of its proposals

**Found by** a review.

**How it showed.** Proposals that waited, and rejections that shard 0 had not taken, were in no record after a restart.

**Cause.** They were only in memory.

**Fix.** A file in the data folder keeps who proposed what, and why, until the ledger has a note of it. After a restart they are recorded as lapsed or
rejected. They still lapse: keeping one open would mean keeping its uploads and its approval's state, and proposing again is cheap.

**Test.** `KeptProposals.ARestartLeavesNoneUnrecorded`.

**Cost.** A sync for each step of a proposal. Refusing a proposal that could not be saved stopped two-operator commands on a full disk, so there it is
only in memory.
