# With the ledgers down, the console showed unknown figures as none

**Found by** an outside test.

**How it showed.** Gateways showed a budget of 0, and a search for an account said "No account matches".

**Cause.** Sums and searches covered only the shards that had answered, and did not say so.

**Fix.** Budgets read "unknown" while a shard is silent. A search counts the accounts on silent shards that may match.

**Test.** `Console.ShowsRiskAndTakesCommandsInABrowserUntilItsLedgersDie`.

**Cost.** In the API, a gateway's `held` and `free` may be null.
