# A run confirmed a dip that it had never seen

**Found by** [the last checks](../last-checks.md), in 7 runs of 40 on starved cores.

**How it showed.** A stock dipped by 1.8% for a second, beside a model that takes 2 s for a run. The account was found in deficit and its bid was cancelled, though no run had ended in the dip.

**Cause.** Any completed run made present prices count, for 200 ms after its result was taken. So a run from before the dip confirmed it, if it ended in the dip or just before. Starved cores only widened that window.
On simulated time, 8 of 12 moments in a run's course showed it.

The first simulated attempt showed nothing: with few workers the account had hardly any runs. It needed a worker to itself.

**Fix.** When an account first seems beyond its room, the ledger notes its latest run. Only a later one makes prices count. The earlier one still sets the limit, and orders are judged by that without what prices have added.

| Also considered | Why not |
| --- | --- |
| Compare the run's prices with the present ones. | A run has only the prices of holdings, and this account had nothing but a bid. |
| Wait 5 s before any cancel. | The false alert and the blocks would stay, and every true deficit would last longer. |

**Test.** `DipBesideASlowRun`.

**Cost.** If a true fall comes during an account's run, its deficit is found one run later. It is stopped meanwhile.
