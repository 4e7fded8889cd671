# With one keeper down, the restart of another stops saving (open)

**Found by:** the simulator.

**How it shows:** their journals save nothing until the first is back, so orders are refused and fills are late.

**Why there is no fix in this design:** let A be down, and B restart. Take two histories. In the first, B's disk is
intact. In the second, A and B saved some more entries while C was cut off, and B then came back with the disk that it
has in the first. B and C see the same bytes and the same messages in both. Going on is right in the first, and in the
second it loses saved entries for good. An old disk is a fault that we promise to survive, so they must wait for A.

Telling the two apart needs a fourth witness of B's last write: five copies, or a counter in hardware. A mark in shared
memory would cover the restart of a process but not of a machine, and would be a second way to rejoin, outside the
model of recovery. It was not built.

Two slow disks are the same kind of limit. A fill counts once it is saved at two of three keepers, and any two include a
slow one. Counting it at one would lose it with that disk, and choosing other keepers needs a quorum of these first.

**Test:** `KnownIssues.AKeeperThatRestartsWhileAnotherIsDownSavesAgain`, which is expected to fail.
