# The last checks of release 0.5.0

These ran at fdefac1, after the last fix, on a host with two to three times more work than cores.

| Check | Result |
| --- | --- |
| An outside record of 85,451 requests and 38,749 fills, through 156 faults | No overspend, lost approval or wrong position. One cancel came 2.6 s after a whole restart, where 2.5 were allowed. One account had [too little room](unexplained-runs.md). |
| The upgrade of a running 1fbdca7 cluster, by day and at night | All 104 and 101 checks held. |
| 20,000 seeds from 33,000,000 | 33014375 fails with `denies_too_much`, by [stale advice](bugs/advice-outlives-an-incarnation.md). |
| A dip of 1.8% beside an own model that takes 2 s for a run | With 16 clusters on eight busy cores, 7 runs of 40 found a deficit and cancelled the bid, and so did 7 of 40 at 51a276c. The model had finished no run during the dip. A run from before the dip [had confirmed it](bugs/run-confirms-a-dip-it-never-saw.md). |

`tests/promises` passed ten times of ten on busy cores at 51a276c.
