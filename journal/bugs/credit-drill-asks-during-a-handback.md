# The credit drill failed right answers

**Found by** a run of new seeds.

**How it showed.** Seeds 8300871 and 9416440 failed with "the use of credit is not known".

**Cause.** The drill asked once, within milliseconds of shard 0's handback. The new leader had yet to hear from the shards, and said so.

**Fix.** If a leader has taken office in the last 500 ms, the drill asks once more, 500 ms later. Otherwise the first answer must be whole, as before.

A leader answers from when it takes office, but is traced only once it has heard a gateway. Seeds 31008095 and 31016714 asked in the 4 ms between. So the drill now looks for the trace 50 ms after an answer that is not whole.

Seed 9406805 failed with the same words, for another reason. The simulator's operator sends each command to all shards at once, so one shard took an import before a `set-credit`, and the other after it.
The real tools [copy commands in shard 0's order](../command-order.md). The simulator's imports now wait for a `set-credit` that is under way.

**Test.** Those seeds.

**Cost.** None.
