# New contracts can end a gateway that has millions of open orders

**Found by** reading every handler of the agent after [`set-terms` did the same](terms-end-a-busy-gateway.md). It is still open.

**How it shows.** `risk-terms` changed the scan range of every stock. A gateway with 4 million open orders kept its incarnation. One with 7.9 million, on busy cores, lost it. Each was run once.

**Cause.** `Claims::revise` marks every such order again in one turn, which can outlast a lease. The night's load goes the same way.

Four more passes take one turn, and have not been measured:

| Pass | It goes through | When |
|---|---|---|
| `Claims::on_doubts` | All open orders | A price is in doubt. |
| `Claims::follow_volatilities` | Those of accounts with orders in options | A volatility changes. |
| `Claims::count_pressed` | One account's | It begins to be counted by scenario. |
| `Absences::tell` | All | An exchange is left. |

**Why it is open.** An order must leave its account's tally by the scenarios that it came by, and the gateway has only one set of contracts. To take turns it needs both sets, and must hold each account until that is done.

**Tried.** Only a change of sector gives an order other scenarios, so the rest were marked 4,096 in each turn, with no lease in use meanwhile. With 300,000 orders of one account, the gateway then refused all orders for 2 to 4 s, where one turn had cost none. That was not traced, and was taken out.

**Test.** `Busy.KnownIssueANewScanRangeMarksOpenOrdersInBoundedTurns`, which is expected to fail.
