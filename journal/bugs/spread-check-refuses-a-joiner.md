# The check of sites refused a replaced machine, and let two sites pass

**Found by** an outside test.

**How it showed.** In a running cluster that had been given uneven sites, `up` failed on a keeper's new machine. A new cluster with keepers in east,
east and west started.

**Cause.** An empty data folder was taken for a new cluster, and the check began at three sites.

**Fix.** A machine is refused only if no keeper or ledger answers it. The check begins at two sites.

**Test.** `SomeNodes.AMachineWithAnEmptyFolderJoinsThemWhateverTheirSites`, `Founding`.

**Cost.** While such a cluster is wholly down, a machine that has its data must start first.
