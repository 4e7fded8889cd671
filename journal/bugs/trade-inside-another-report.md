# An outside trade inside a New, Replaced or other state was dropped

**Found by** a review, which then sent 32 shapes of one trade to the real programs.

**How it showed.** A report with ExecType 0, 5, 6, 8, B or D had a LastQty of 900 and that CumQty. The position stayed 0, with no alert. So it did for a Canceled with no CumQty, and for a Trade with a LastQty of 0. An option with an OptAttribute was booked as the standard series.

**Cause.** An outside order's CumQty was compared with its trades only at Canceled, Expired and Done for day.

**Fix.** On the drop copy it is also compared in any report that has the marks of a trade: a LastPx, and a LastQty within the CumQty. Venues repeat the last fill in such reports, and give a replaced order a new OrderID, so whatever excuses a Done for day excuses these too. A shadow cluster's mirror hides its orders' counts from the books, so it compares them itself. An option's version other than 0 names no listed option.

**Then** an outside test found false holds in a shadow cluster, in 73 of 447 orders. A fill and a count that both overtook their order's copy were compared after the fill had gone to that order. The mirror now passes on no count of an order whose trade it has kept. A count may also follow the copy's end under a new OrderID, so there any of the day's trades may explain one of no known order.

**Later,** a fill with no Account was made to stop every account, as any may have it. Some drop copies give none for the cluster's own fills, which may come ahead of their answers, so it first waits a second.
Only the oldest such report carries the stop: a list of all accounts for each of thousands would not fit in the books. `Unread.OutsideTradesWithNoAccountStopThemAllUntilTheLastIsDismissed` and the next test show both.

**Left alone,** as holding them would stop sound accounts:

| Shape | Why |
| --- | --- |
| A status report | The list at each start has such counts ahead of the drop copy's resends. |
| A fill whose CumQty skips lots | A drop copy of trades alone shows no change of OrderID. |

**Test.** `Unread.SoIsATradeInsideAnyOtherReportOfItUnlessThatRepeatsTheLast`, `Unread.LotsThatAreCancelledOrStoppedAreNoTradeNorIsARenamedOrdersLast`, `Mirrored.AFillInsideItsEndIsHeld` and the two after it, and `Units.*` for the option. `KnownIssueAtAVenue.AnOutsideFillWhoseCountSkipsLotsIsHeld` has the last shape, and is expected to fail.

**Cost.** Outside trades in an adjusted series need an operator, unless they have its own symbol.
