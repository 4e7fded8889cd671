# An order's use of credit changes when its gateway restarts (open)

**Found by** an outside test.

**How it showed.** A bid rested through a confirmed fall of 5%. Its gateway restarted, and the desk's use went from 76.5% to 96.1%.

**Cause.** A gateway counts an order at the charge that it was approved at. Once the gateway has ended, the ledger values it at present prices, with what its limit now gives away.

**Fix.** None. Two were worked through.

| Not chosen | Why |
| --- | --- |
| The ledger keeps the approved charge. | That is the lower and the less true of the two. A bid far over the market would hide its loss from the limit. |
| Gateways charge their open orders again after each move. | Each would have to borrow for orders that are already open, which a full limit can't lend. It would also put all open orders in the agent's turn. |

**Test.** `Credit.KnownIssueAnOrdersUseIsTheSameAfterItsGatewaysRestart`, which is expected to fail.

**Cost.** None.
