# The true price lay between two samples of a span

**Found by** misprint game 60659, about one in 10,000.

**How it showed.** A stock truly rose from 100 to 119.5, and then printed 141.8. An account with long puts and short calls had an order approved that was 256 beyond its true room.

**Cause.** The room must hold anywhere in a wide span, and options are priced at seven even steps of it. Those were 113.9 and 120.9, and the options' loss peaked between them.
With 60 steps the game passed, which proved it.

**Fix.** The true price is at one of the figure's stays. So each stay takes the place of the nearest step, and two more places are kept for stays that are nearest to one step together.

| Also considered | Why not |
| --- | --- |
| More steps | It costs a leader in proportion on a wild day, and is still no bound. |
| Add what the curvature could hide between two steps | A true bound must also assume a peak in the last step, and so takes room from every holder of long options. |

**Test.** Seed 60659 in `Found/MisprintGames`.

**Cost.** One look-up for each underlying that has options and a wide span. A move of under a scan range has none. With more stays than that close together, the oldest are still only sampled.
