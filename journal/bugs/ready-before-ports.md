# A local cluster called its gateways ready before they took clients

**Found by** CI, where `Console.ListsTheOrdersOfAGatewayThatHasRestarted` failed once.

**How it showed.** The test placed an order and restarted gateway 0, but the page never listed the order as an ended gateway's.

**Cause.** The page was right: the token in the log is gateway 1's. A gateway's node answers that it is ready before its process has opened its ports, and
`LocalCluster::wait_gateways_ready` asked only the node. `headroom order` found gateway 0 shut, and took the next. On a busy machine a binary port was
still shut after that wait 9 times in 30 starts. `headroom up` had been mended for the same mistake, but with a check of its own.

**Fix.** Both now use `check_taking_clients`. The test also waits until the exchange has the order, restarts the gateway that holds it, and holds prices
still, as it compares money. An order that never arrives is rightly not listed, so a second account's approval is the one in flight at the kill, held back by a cut.
The console must list and charge it only if an exchange has it.

**Test.** `Local.GatewaysAreReadyOnlyOnceTheyTakeClients`, which failed in 23 runs of 30 without the fix.

**Cost.** None.
