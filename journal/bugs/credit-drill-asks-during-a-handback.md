# The credit drill failed right answers

**Found by** a run of new seeds.

**How it showed.** Seeds 8300871 and 9416440 failed with "the use of credit is not known".

**Cause.** The drill asked once, within milliseconds of shard 0's handback. The new leader had yet to hear from the shards, and said so.

**Fix.** If a leader has taken office in the last 500 ms, the drill asks once more, 500 ms later. Otherwise the first answer must be whole, as before.

**What is left.** Seed 9406805 fails with the same words, for another reason. The simulator's operator sends each command to all shards at once, so one shard took an import before a `set-credit`, and the other after it.
Their editions of the credit tree then differ for good. The real tools [copy commands in shard 0's order](../command-order.md), and the simulator's should too.

**Test.** Those seeds.

**Cost.** None.
