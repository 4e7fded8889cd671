# A bad print's deficit lent its depth to the true market

**Found by** an outside test, on real processes.

**How it showed.** A writer of puts and calls had 2,331 of room. At a print of 90 for 100 it seemed to be in deficit, and sales that need 46,800 were approved.

**Cause.** An order may use what can't deepen a deficit. The [markets in doubt](feared-deficit-makes-room.md) were merged into the worst of each scenario, so one's deficit was added to another's room.

**Fix.** Each market that a sudden step has left is fitted by itself. For wider spans, a scenario gets only its own room, or the least by which it is above the deepest when both take the same figures.

**Test.** `Rooms.LendNoDepthOfAFalseDeficit`.

**Cost.** An account in deficit with a wide span prices those holdings once more in each valuation.
