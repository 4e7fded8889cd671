# An adapter's restart or a machine's boot let a reduce-only order pass zero

**Found by** a review.

**How it showed.** A shard was silent, and the adapter restarted. A reduce-only sale rested on, though another trade then took its holding. So it did at a simulated exchange after its machine's boot.

**Cause.** The adapter's rows had no positions, since ledgers keep telling them. A simulated exchange dropped those whose times were of another clock.

**Fix.** The adapter writes each position that changes other than by its own fills, within a second. After a start, such a position stands only until its shard is heard.
A `correct` may have raised it while the adapter was away, and the venue's resent trades would then cancel a sound stop. So it judges no order in the first second, within which a shard that runs is heard.
A simulated exchange trades nothing while it is down, and goes by them at once.

**Test.** `ReduceOnlyAfterARestart.*`, `ReduceOnlyAtAVenue.AndAtOneWhoseMachineBoots`.

**Cost.** One row for each position with a right to close, and a pass over them twice a second. In that first second the order can still fill.
