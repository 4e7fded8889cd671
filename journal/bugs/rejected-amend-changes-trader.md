# A rejected amend handed its order to another trader

**Found by** an outside test.

**How it showed.** ANN's amend of TWAP's order was rejected. `kill trader TWAP --cancel` then said that it was in force, and cancelled nothing. A fill that crossed ANN's cancel counted as her execution. An amend that named only its trader lost its order's capacity and parties.

**Cause.** The adapter and the gateway took a request's labels for the order's when it was sent, and all or none were inherited.

**Fix.** An amend's labels wait beside the order's until it is accepted, and a kill of either trader reaches the order meanwhile. A cancel's go only with the cancel. Labels are inherited one by one, and parties by role.

**Test.** `OrdersTrader.*`, `AmendLabels.*`, `Trader.ARejectedAmendLeavesTheOrderWithItsTrader`.

**Cost.** The adapter's books have version 7, and are written anew at its first start. An amend can replace a passed field, but not take it away.
