# An exchange node took another cluster's books

**Found by** an outside test.

**How it showed.** With a rehearsal's folder, orders traded and their fills were never booked.

**Cause.** The folder named no cluster.

**Fix.** It is stamped with the cluster's id like the other nodes' folders, and another's is refused.

**Test.** `VenueTest.ItRefusesTheFolderOfAnotherCluster`.

**Cost.** None.
