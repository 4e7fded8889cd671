# On a busy host, a corrected account stayed stopped

**Found by** a test of `move-position` that failed now and then under load. Pinned to one busy core, it failed once in 17 runs.

**How it showed.** The account was `recalled` for the 10 s that the test waited. `status` had one run in the whole cluster in that time. A test of `risk-terms` waited 30 s in the same way.

**Cause.** After a change by hand, an account can't trade until it has a new run. Runs are on threads of idle priority, which get 3 parts in 1,027 beside one busy thread. A run of 0.3 s then takes 100 s.

**Fix.** A worker has one more thread, of ordinary priority. If the others have had under 50 ms for each run in the last second, it does the oldest run over, and whichever ends first counts.

| Other way | Why not |
| --- | --- |
| Raise the priority of a thread that is starved. | A process with no privilege can't. |
| Run at ordinary priority. | Eight runs would take eight cores from the gateways in a shock. |
| Mark the runs that a stopped account waits for. | Starved runs hold every slot, so that one would not be asked for. |

**Test.** `WorkerTest.RunsEndOnACoreThatIsNeverIdle`. On four cores with a busy loop on each, that account traded within its 10 s in 0 of 4 runs before, and 4 of 4 after.
With the whole cluster and three such loops on one core it did in 1 of 3: a run then takes seconds even at a fair share.

**Cost.** None while the threads get that much: at peak load [eight had 1 to 1.5 cores](../shared-memory-pipes.md). Otherwise one thread works for a run, and then rests for a second. The simulator has no threads, so its figures are the same.
