# After a gateway's restart, a stop-loss was charged its distance from the market

**Found by** an outside test.

**How it showed.** A holder had a reduce-only stop at 80, with the stock at 100. Its gateway restarted. Its room fell from 5,000 to -5,800, and sound orders were
blocked for as long as the stop rested.

**Cause.** The books kept only the prices of adopted orders, so the stop counted as a live offer 20 below the market.

**Fix.** An exchange sums reduce-only stops apart, with the most that any pays beyond its stop. The ledger values them at the market plus that, as their gateway did.
A fill or a release doesn't say whether its order was a stop, so the books tell by its price. The first version guessed, and a stop that filled above its worst
price freed an ordinary order's charge. Now, where the price fits both sums, they are merged, and the stops that remain count at their own prices again.

A killed exchange replays its inputs, and more sums would shift its drop copy against what the ledger has saved. The split of ordinary from reduce-only orders
had that fault already. Inputs that follow a checkpoint of a579be9 now get its one sum.

**Test.** `AdoptedStopLoss` in `tests/simulation/deficit_proof_test.cpp`, and `DropCopies.InputsThatFollowAnEarlierVersionGetTheSumsOfTheirTime`.

**Cost.** A new mark on a sum in the drop copy, and on a sum in the books, both in bytes that were zero. Stops that an earlier release adopted count as before.
