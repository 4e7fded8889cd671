# Seeded games of misprints that failed

**Found by** 18,327 new seeds of `MisprintGames`, at `1825efe`. Of those, 27 failed, for five causes. One is still open.

| Seeds | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 6855 | An order passed 4 beyond the true room. | An open bid for an option holds no more than its price. That bound dropped what a jump adds, so the bid lost nothing in cells that only the print spared. | The bound applies to each cell, after the doubt. The same goes for a quiet name's estimate. |
| 10737, 11480 | An order that fits was blocked. | It was dearest at the print, so its charge passed for sure. At the best of the span it needed less. | No order in a name that has jumped is blocked for lack of room. |
| 6504, 6608, 8759, 12236, 15180 | The same, in another name. | The run's room has only the later fills at present prices. What a jump may hide was worked out for all holdings together, where a hedge nets it away. | A block also allows for what it hides in those fills alone. |
| 6381, 13585, 14142 | An order passed beyond the true room, in a small print. | The game's fault. Small doubts offset each other, so it first confirms the other names. The shard had left one in doubt and asked for its price, and the game went on. | The game gives that price, as an operator would. What it asserts is unchanged. |
| 1479, 4043, 4762, 5539, 7266, 7670, 8258, 11060, 11508, 12299, 13488, 13758, 13860, 15582, 16085, 18366 | The same, in a jump. | A bid for a stock or a future at a low print is charged there. The game counts it at the true market. | [None](../room-that-stays-open.md). Such a bid can't lose more than its charge by filling. |

After those fixes, 20 of 17,600 more seeds failed. Seventeen had such a bid. Seed 31171 showed [a gap in cover](cover-rests-on-false-slack.md), which is mended. Seed 49726 is 18 over, probably as a small print [hides a loss in another name](../room-that-stays-open.md). Seed 60659 was 256 over, as [the true price lay between two samples](true-price-between-two-samples.md).

**Test.** `Found/MisprintGames` has the seeds of the first three rows, and `DoubtedOrder.IsNotBlockedByItsChargeAtAHighPrint` the second. `KnownIssueOfRoom.ABidAtALowJumpCountsAtThePriceThatWasLeft` is expected to fail.

**Cost.** During a jump, an open bid for an option can count as its whole price in every scenario, and an order that can't fit is refused and not blocked.
