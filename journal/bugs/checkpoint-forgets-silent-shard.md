# A simulated exchange forgot a silent shard's positions at a checkpoint

**Found by** a review.

**How it showed.** A shard had been silent for 2 s, and the exchange restarted or wrote a checkpoint. A reduce-only order then rested on after the holding was sold.

**Cause.** Positions age only while their shard is heard, but the books kept neither the shard nor when that was.

**Fix.** The shard follows from the account, and counts as silent since its last position. Books of version 7 replay as before.

**Test.** `ReduceOnlyAtAVenue.SoItDoesAtASimulatedExchangeThatRestarts`.

**Cost.** None.
