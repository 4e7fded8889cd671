# Runs went by account number, and not to deficits or waiting orders

**Found by** an outside test.

**How it showed.** 46 s after a fall, 2 of 63 deficits had been found. After `open-day` under a firm's own model, the only account with an order waited for the runs of 599 idle ones.

**Cause.** Four gaps in the ranking.

- A likely deficit counted only if the account had orders. That rule was meant for deficits that are known already.
- It was a weight on the run's age, so a sound account with a run a hundred times as old went first.
- A dormant account was never taken to be past the threshold.
- All accounts that could not trade without a run had the same rank.

**Fix.** A deficit that is not known yet outranks any age, and a dormant account's card shows whether it has one. Among accounts that need a run, one with a refused order is first, and then the busiest.

**Tests.** `RunOrder`, `RunOrderAfterARevision`, and `RunPriority.ALikelyDeficitNeedsNoOrdersToGoAheadOfAnyOlderRun`.
