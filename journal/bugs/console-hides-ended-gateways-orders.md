# The console hid a restarted gateway's resting orders

**Found by** an outside test.

**How it showed.** After a gateway restarted, an account with resting orders read "No open orders", and their exposure was said to be "from fills".

**Cause.** The page listed only what live gateways reported. The ledger counts the orders that it has adopted together with fills.

**Fix.** An account's detail has the adopted orders and their part of the exposure. While a lost gateway's orders are not known yet, the page says so.

**Test.** `Console.ListsTheOrdersOfAGatewayThatHasRestarted`.

**Cost.** Those orders are summed by symbol and side. The API gained `adopted_orders` and `adopted_use`.
