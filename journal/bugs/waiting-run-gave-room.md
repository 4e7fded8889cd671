# A run that had not completed gave its room

**Found by** a simulated `day` with late agents and leaders.

**How it showed** An account was 280,000 beyond a limit of 67,273, and stopped. A run with a limit of 655,272 arrived, but left less than an allowance that a gateway had yet to confirm
away, so it waited 120 ms. The stop was lifted meanwhile, and six orders deepened the deficit under the last completed run. The newer run had room for them, so no money was at risk.

**Cause** The room rested on a run from its arrival. That is sound while the run is the lower, or the account frozen. But a run that waits for a pledge can be the higher, as it counts gains
that the last one does not. An account that was open when the wait began was judged by the new run alone too.

**Fix** A run that must wait is put aside. The account is valued by its last completed run again, gets no grant, and states an allowance of at most half of what the new run leaves.
The run is tried again once that is confirmed.

| Other ways | Why not |
| --- | --- |
| Keep a stop that is in force | It leaves the open account. |
| Stop every account that waits | One cut-off gateway would shut it for a second. |
| Value it by both runs | Looks and sheets follow one valuation. |

**Test** `WaitingRun.GivesNoRoom`, and the planted bug `waiting_run_counts`.
