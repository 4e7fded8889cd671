# A reduce-only stop opened a short while its shard was down

**Found by** an outside test.

**How it showed.** The holding was sold 3 s after the ledger stopped. The stop rested on, and the position went to -100.

**Cause.** A position was forgotten after 2 s, and then nothing was judged.

**Fix.** At an adapter, a position grows old only while its shard is heard.

**Test.** `ReduceOnlyAtAVenue.TheLastPositionStandsWhileItsShardIsSilent`.

**Cost.** None. A simulated exchange replays its inputs, and keeps the old rule.
