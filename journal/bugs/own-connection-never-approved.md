# `own_exchange_connection` could never approve an order

**Found by** an outside test.

**How it showed.** With the FIX adapter, which the manual said does every duty of an exchange node, each order got `no_adapter`.

**Cause.** No shipped node sets `sees_own_connections`.

**Fix.** Only in part: the gateway refuses to start where every exchange node is the FIX adapter, and the manual says that the mode needs a node of the firm's own.

Setting the flag would overspend. When such a gateway ends, the ledger frees all budget that the node's list of resting orders does not account for. The FIX adapter
knows no token of an order that it has not sent, so its list would be empty while the orders rest. Its fills would be outside trades, and be charged twice. And it
cannot make the venue refuse what a paused program sends later, on another session. A sound version needs tokens in the program's ClOrdIDs, a drop copy with every order's state, and a venue that can
close another session. FIX 4.4 has no message for the last.

**Test.** `OwnConnection.IsRefusedAtOnceWhereNoOrderCouldBeApproved`. `ANodeThatListsNoneOfItsOrdersFreesTheirRoom` tries the flag alone: after a pause of the gateway, an account spends its room twice.
`KnownIssueAShippedExchangeNodeServesIt` is expected to fail.

**Cost.** The mode's [kills and credit limits](own-connection-amends-unchecked.md) are tested only in the simulator.
