# Restarts lost estimates of quiet names, or invented them

**Found by** an outside test, on real processes.

**How it showed.**

- A new leader took 44,000 from the holder of a name that had only stayed put while its sector drifted.
- A restarted feed's first small guess replaced a large one, and 48,852 was approved on 30,000.
- After a night's restart, a withdrawal of 45,000 passed where an estimate left 6,000.

**Cause.** A new node measured all moves from the opening prices, and took up noted estimates only with fresh prices.

**Fix.** A leader measures from the prices that the last one noted, and a night's withdrawal is judged with the noted estimates. A subscriber adds a new feed's guess to the one that it had, unless the new one is about as large.

**Test.** `DoubtedEstimate.IsNotInventedByANewLeader` and `BindsAWithdrawalAfterANightsRestart`, and `QuietNames.ARestartedFeedAddsToWhatANameWasBehind`.

**Cost.** A restarted feed still measures from the opening prices, so it can overcharge orders in a quiet name until that trades. A gateway that starts after it has only the new guess.
