# `accept-loss` left other shards ahead of shard 0

**Found by** an outside test.

**How it showed.** With four keepers, a position had arrived in one account and not left the other. A restriction that `actions` listed bound only one shard.

**Cause.** Commands are copied only from shard 0 outwards.

**Fix.** The command first gives shard 0 those that only another shard has. If it refuses one, the firm is killed.

**Test.** `History.ShardZeroHasLostWhatOnlyAnotherHasButForStopgaps`.

**Cost.** None.
