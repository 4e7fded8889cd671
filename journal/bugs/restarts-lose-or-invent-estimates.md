# Restarts lost estimates of quiet names, or invented them

**Found by** an outside test, on real processes.

**How it showed.**

- A new leader took 44,000 from the holder of a name that had only stayed put while its sector drifted.
- A restarted feed's first small guess replaced a large one, and 48,852 was approved on 30,000.
- After a night's restart, a withdrawal of 45,000 passed where an estimate left 6,000.

**Cause.** A new node measured all moves from the opening prices, and took up noted estimates only with fresh prices.

**Fix.** A night's withdrawal is judged with the noted estimates. A subscriber adds a new feed's guess to the one that it had, unless the feed's first guess is large enough to be its own measure of that move. Deciding this at every guess counted the move twice once the market turned.

**A new leader** was first made to measure from the prices that the last one had noted. That was taken out: a failover within 2 s of a fall then lost a true estimate, and 49,680 was approved on 6,000. Now it measures from the opening prices as before, and the last leader tells it where each quiet name's market was, by that measure, at the name's last tick. No later fall changes that figure, so there is no race with one. At first that measure took a feed's stale ticks, in old shares after a load, for a move of the market. An outside test then got estimates of -50% after a night's restart. Such names now count at their stated prices.

**Still open.** A name that stops ticking under about 3 s before the failover has no such note yet.

**Test.** `DoubtedEstimate.BindsAWithdrawalAfterANightsRestart`, `QuietNames.ARestartedFeedAddsToWhatANameWasBehind` and `ARestartedFeedThatFindsTheSameMoveDoesNotDoubleIt`. For a new leader, `NameThatStayedPut`, whose last test is expected to fail.

**Cost.** A new record of a shard, with at most 2,048 names, and one more sweep of all names, every 2 s. A restarted feed still measures from the opening prices, so it can overcharge orders in a quiet name until that trades.

**A gateway that started after the feed** had only the new guess. Each shard now begins a session with the estimates that it has noted, and the gateway takes the first such list for the names whose prices are still the same, unless the feed has half of that move itself. The ledger notes none under a quarter of a scan range, so those are still lost. `NewGateway` is the test.
