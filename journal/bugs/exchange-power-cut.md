# The simulated exchange forgot fills and requests in a power cut

**Found by** an outside test.

**How it showed.** Its later fills were dropped as repeats, or it waited for requests that the gateway no longer had.

**Cause.** It never synced its inputs. An adapter did, but not for news that time alone caused.

**Fix.** Both hold what they send until the end of the turn, and sync first unless it is only heartbeats.

**Test.** `BooksOnDisk.APowerCutTakesBackNothingThatWasSaid`.

**Cost.** Each report of a cluster's simulated exchange waits for one sync; not measured. The bench keeps its exchanges
in memory.
