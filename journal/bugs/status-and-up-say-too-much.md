# `status`, `up` and the console misjudged nodes

**Found by** an outside test.

**How it showed.** `status` exited with 0 while every keeper's disk was full. The console showed etcd as down for 5 s after `up`. Once that was
mended, `up --only gateway:2` was seen to return half a second before the gateway took clients.

**Cause.** `status` asked only whether a node answers. The console kept a failure for as long as a success. For a part of a cluster, `up` waited only
for pings.

**Fix.** A full disk, or a keeper that can't save, is not up. A member that was down is asked at every look. `up` always waits for its gateways'
ports.

**Test.** `Status`, `Console.SeesAtItsNextLookThatEtcdIsBack`, and the test of a partial `up` in `Commands`.

**Cost.** A look takes up to 400 ms longer while a member of etcd hangs.
