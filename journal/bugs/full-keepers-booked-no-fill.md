# Full keepers booked no fill from a real venue, and one FIX session kept them full

**Found by** an outside test.

**How it showed.** On full disks a deposit was saved, but a venue's fill was not booked. With a FIX client that sent two orders a second, `trim` freed
nothing, and every order stayed refused.

**Cause.** Sessions and adapters' books had moved into the gateways' log, which could not draw on the reserve. Their entries are not archived, so one
in each segment kept them all. An idle gateway's last entry kept one more, and the last segment to be removed was still open.

**Fix.** Both logs draw on the reserve, and from then on the keeper refuses gateways' entries. Sessions get half of it, and the last eighth is the
shards'. A keeper frees a segment that only such journals need by writing their entries again, which needs no writer. Moving them to the shards' log
would have put FIX orders on the grants' sync. A floor of free space does nothing when another program fills the disk.

**Test.** `FullDisks`, `RealDisk.TheBulkLaneLeavesTheEndOfTheReserveWhichIsWholeAgainOnceThereIsRoom`.

**Cost.** Orders stop at the first write that finds the disk full, though their segment may have room. A session's entry may be written a few times. A
segment that is mostly sessions' stays until they drop it: `FullDisks.ASessionThatHasMostOfADiskIsAskedToShortenItself` is expected to fail. A session shortens itself
by writing all that it still needs again, which can take more than its half of the reserve, and would then stop its fills. A disk that fills while it is 56 MiB behind spends the fills' share on orders.
