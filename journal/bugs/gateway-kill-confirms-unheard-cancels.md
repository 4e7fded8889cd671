# `kill gateway --cancel` exited with 0 while an earlier incarnation's order rested

**Found by** an outside test.

**How it showed.** A gateway had been restarted, and the exchange was cut off from the ledgers. The kill exited with 0, `revive` passed, and the order rested for good.

**Cause.** The command asked only the gateway's present incarnation for its orders. An exchange that has heard no cancel has none waiting, and so passed too. A dead gateway counted as having none.

**Fix.** The exchanges are asked for the orders of all of that gateway's incarnations. They are also asked for an account's, if its shard or one of its gateways is silent.

**Test.** `OrdersTrader.AnEndedGatewaysOrdersCountForItsKillAndTheirAccountsUntilTheyEnd` has the exchange's side.

**Cost.** One more message, which a firm's own exchange node need not answer.
