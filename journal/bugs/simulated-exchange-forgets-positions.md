# A simulated exchange let a reduce-only order pass zero while its shard was silent

**Found by** a review.

**How it showed.** After 2 s with no word from the shard, a reduce-only sale rested on though another trade had taken its holding.

**Cause.** Only an adapter kept a silent shard's last word. A simulated exchange replays its inputs, so its rules can't change within one version of its books.

**Fix.** It keeps that word too, from version 8 of its books on.

[Checkpoints](checkpoint-forgets-silent-shard.md) and [boots](restart-forgets-positions.md) needed fixes of their own.

**Test.** `ReduceOnlyAtAVenue.SoItDoesAtASimulatedExchange`.

**Cost.** An earlier release can't open the books.
