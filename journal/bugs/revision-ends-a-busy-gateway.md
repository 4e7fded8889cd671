# New contracts could end a gateway that has millions of open orders

**Found by** reading every handler of the agent after [`set-terms` did the same](terms-end-a-busy-gateway.md).

**How it shows.** `risk-terms` changed the scan range of every stock. A gateway with 4 million open orders kept its incarnation. One with 7.9 million, on busy cores, lost it. Each was run once.

**Cause.** `Claims::revise` marked every such order again in one turn, which can outlast a lease. The night's load goes the same way.

Four more passes take one turn, and have not been measured:

| Pass | It goes through | When |
|---|---|---|
| `Claims::on_doubts` | All open orders | A price is in doubt. |
| `Claims::follow_volatilities` | Those of accounts with orders in options | A volatility changes. |
| `Claims::count_pressed` | One account's | It begins to be counted by scenario. |
| `Absences::tell` | All | An exchange is left. |

**Fix.** It marks 4,096 in each turn. Meanwhile the gateway uses no lease, and its reports say that it is still marking, so no shard takes the contracts for confirmed. An order must leave its account's tally by the scenarios that it came by, so those whose sector changes are still marked at once. Two plain passes over the orders' rows remain.

**Test.** `Busy.ANewScanRangeMarksOpenOrdersInBoundedTurns`.

**Cost.** Accounts wait one tick longer for every 4,096 open orders on the busiest gateway.
