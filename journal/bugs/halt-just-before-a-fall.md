# A name that halted just before a fall kept its price

**How it showed.** A name ticked for the last time, its sector fell at once, and all prices then stood still or only flickered. In 6 runs of 18 the ledger never estimated it, and 7,949 were approved in a room of 960.

**Cause.** The ledger sweeps the names every 0.67 s, and saw only which had changed. If the next sweep found no change at all, those that had changed in the last were taken to have stopped with their market.
So a name that halted before the fall looked like one that fell less. Prices that flickered counted as still whenever two sweeps met the same level.

**Fix.** Between sweeps, a glance every 10 ms notes when each name last ticked and last moved. A name has stopped with its market only if it ticked over 30 ms after half of the others had made their last move, or about as late and moved half as far itself. A name that has flickered is not still.

| Not chosen | Why |
| --- | --- |
| The time of the last tick alone | A tick just before the fall comes in the same batch as the fall. |
| The size of its own move alone | A name that halts two thirds of the way down a slide would pass. |
| Excusing no name | Every name that fell less than its sector would have an estimate whenever the market stands still. |
| A stamp at each tick | It is more work for a leader in each batch, and in a shock names tick more often than every 10 ms. |

**Test.** `HaltedName`, at nine phases of the sweeps. Before the fix 17 of its 36 cases failed.

**Cost.** Sixteen bytes for each name, read every 10 ms by each leader and the feed. A name whose last tick is in a fall that it does not share, after which all stand still, has an estimate until it trades.
