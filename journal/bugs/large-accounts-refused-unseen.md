# Large accounts were refused at the start, and the audit counted none of it

**Found by** an outside test.

**How it showed.** Three market makers with over 2,000 holdings each were refused 4.9M orders in one run. The report showed no missed order.

**Cause.** Such accounts were left out of the opening runs, so the cluster was ready before they were. The audit took an account that waits for a run
to have no room.

**Fix.** They get their opening runs with the rest. The audit judges a waiting account's orders by its true limit.

**Test.** `Budget.ALargeAccountTradesAsSoonAsTheClusterIsReady`, `WaitingForARun.TheTrueLimitSaysWhichOrdersHadRoom`.

**Cost.** A cluster is ready only after those runs, which was not measured. `missed_ppm` counts more than it did.
