# The audit excused a late fill by another shard's faults

**Found by** a review.

**How it showed.** Any two faulty ledgers or keepers excused a fill that was booked after 2 s, even if neither had a part in its shard.

**Cause.** The rule looked only at a node's role.

**Fix.** Only the shard's own three ledgers and its journal's keepers count.

**Test.** `Rule.OnlyLedgersOfItsOwnShardExcuseALateFill`, `Rule.OnlyKeepersOfItsOwnShardExcuseALateFill`.

**Cost.** None.
