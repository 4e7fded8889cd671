# An exchange node forgot the positions at each checkpoint

**Found by** a review.

**How it showed.** For up to 0.5 s after a checkpoint, an adapter or a simulated exchange passed on a reduce-only order that a fill had left nothing to close.

**Cause.** A running node starts anew from each of its checkpoints, so that it can't differ from a replay. They lacked the positions that ledgers had told it.

**Fix.** They are saved with their times. One from before the machine's last boot is dropped.

**Test.** `ReduceOnlyAtAVenue.ACheckpointKeepsThePositions`, and `APositionFromBeforeTheLastBootGivesWayToANewOne`.

**Cost.** The exchange's saved state has version 6, with 32 bytes for each such position.
