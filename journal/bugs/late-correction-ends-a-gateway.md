# One corrected trade ended a gateway

**Found by** an outside test.

**How it showed.** A venue raised an old trade by one lot, 600,000 orders later. The incarnation ended, and another client's orders were cancelled with it.

**Cause.** The added lot is a fill under the order's token, which the ledger takes out of that gateway's budget. A report names no account, and the gateway had forgotten the order, so it could not do the same.

**Fix.** Before a fill of an order that has ended, the adapter puts the order's account and instrument into the login's reports. A longer memory would only have moved the limit.
A fill that the ledger alone charged would still have to reach the client, and be told apart by the gateway.

**Test.** `Busy.AFillOfAForgottenOrderIsChargedAndEndsNothing` and `Matrices.AGatewayIsRemindedOfAnEndedOrderBeforeItsFill`.

**Cost.** One more report for each late fill. A standalone gateway still finds the client only among its last 524,288 ended orders that traded, and as many that did not.
