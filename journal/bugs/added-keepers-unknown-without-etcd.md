# Without etcd, a gateway used keepers that no running node knew

**Found by** an outside test.

**How it showed.** After three keepers were added and a gateway was restarted, a running stream had none of its approvals. Once that gateway crashed, its
budget was never reclaimed.

**Cause.** A gateway used any keeper that it could reach itself. Other nodes learn new addresses only from etcd.

**Fix.** Without etcd, a gateway asks the ledgers, keepers, archivers and consoles how many keepers they started with, and uses the fewest.

**Test.** `Commands.WithoutEtcdAGatewayUsesOnlyKeepersThatRunningNodesKnow`.

**Cost.** New keepers need a restart of those nodes. One that is paused while the gateway starts is not counted.
