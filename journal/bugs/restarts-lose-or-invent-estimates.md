# Restarts lost estimates of quiet names, or invented them

**Found by** an outside test, on real processes.

**How it showed.**

- A new leader took 44,000 from the holder of a name that had only stayed put while its sector drifted.
- A restarted feed's first small guess replaced a large one, and 48,852 was approved on 30,000.
- After a night's restart, a withdrawal of 45,000 passed where an estimate left 6,000.

**Cause.** A new node measured all moves from the opening prices, and took up noted estimates only with fresh prices.

**Fix.** A night's withdrawal is judged with the noted estimates. A subscriber adds a new feed's guess to the one that it had, unless the feed's first guess is large enough to be its own measure of that move. Deciding this at every guess counted the move twice once the market turned.

**Still open.** A new leader invents such estimates. Measuring from the prices that the last one had noted was built, and taken out: a failover within 2 s of a fall then lost a true estimate, and 49,680 was approved on 6,000. It needs each quiet name's lag noted together with those prices.

**Test.** `DoubtedEstimate.BindsAWithdrawalAfterANightsRestart`, `QuietNames.ARestartedFeedAddsToWhatANameWasBehind` and `ARestartedFeedThatFindsTheSameMoveDoesNotDoubleIt`. `DoubtedEstimate.KnownIssueIsNotInventedByANewLeader` is expected to fail.

**Cost.** A restarted feed still measures from the opening prices, so it can overcharge orders in a quiet name until that trades. A gateway that starts after it has only the new guess.
