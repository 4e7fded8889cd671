# The audit stopped timing a failover before the first grant

**Found by** a review of the denials on `chaos`, by reason and by time.

**How it showed.** On seed 62305 the report gave `failover_ms_max` as 306 for 1fbdca7 and 408 for 602d57c. Yet in both, all 60 gateways answered `lease_expired` for that shard from about 1.0 to 1.4 s after its leader was killed.

**Cause.** The figure ended when the successor had read one gateway's report. It grants only once it has read all that have come, and has reviewed every account.
With timers in the leader's turn, on three 6 s runs of `chaos` at 60 gateways, in which a leader is killed in the fall:

| Seed | Bidding, ms | Reading first reports ends at | Reviewing ends at | Last first update by |
| --- | --- | --- | --- | --- |
| 62305 | 38 | 600 | 800 | 900 |
| 62306 | 109 | 900 | 1,020 | 1,100 |
| 62307 | 20 | 300 | 310 | 400 |

The last three are milliseconds since the successor took office, to the next 100. Its turns filled 55 to 95% of that time, on a core that it shares. Nothing waited for a save or a timeout.
Every gateway's first report lists every account for which it holds anything, so the work grows with gateways times accounts.

**Fix.** The figure now ends at the successor's first lease.

**What is left.** The failover itself is as slow as before. To grant each gateway as its report is read, the leader would have to review first and take the unread gateways for lost. That [was worse](../bounded-turns.md#failover).
Shorter first reports, or standbys that follow the gateways' reports, would be a new design for speed.

**Test.** `Report.AFailoverLastsUntilTheSuccessorGrants`. It gave 250 for 1,100.

**Cost.** None. Figures of `failover_ms_max` from before this fix are too low, and can't be compared with later ones.
Those were 429, 392 and 226 ms for `dc86f3c`, and 447, 266 and 220 for `bcb2ba6`, on seeds 9011, 9013 and 9015. With three ledger nodes in all, `35f10c8` had 438 to 1,620.
