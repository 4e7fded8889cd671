# `up` timed out after a half-done load, in a cluster with no console

**Found by** an outside test.

**How it showed.** A load's sender was killed once shard 0 had its first part. `up` then waited for `gateway:0 is not ready` until its timeout, and stopped the gateway again.

**Cause.** A new gateway is not ready while the shards have different contracts. Only a console or the next command copied shard 0's commands to the others.

**Fix.** `up` does so too, once a gateway has not been ready for two seconds.

**Test.** `Commands.UpFinishesAChangeThatOnlyShardZeroHas`.

**Cost.** None. An `up` for a part of a cluster does not wait for readiness, and repairs nothing.
