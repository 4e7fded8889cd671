# After a restart, a FIX client did not hear of some fills

**Found by** an outside test.

**How it showed.** A fill after its order's end was never told. Nothing was told of any earlier order while an unrelated
exchange was down.

**Cause.** Only open orders were followed in the records, and only once every exchange had closed the old login.

**Fix.** Orders that have ended are followed for an hour. An order needs only its own exchange, once any order in its
instrument has shown which that is.
Once the login was closed, an adapter also left a late fill's token out, so that it would free no other order's charge.
It now keeps the token and marks the fill as surplus. The ledger books that as a fill of no order, and look-ups find it.

**Test.** `FixMissed.AFillAfterTheOrdersEndAndARestartIsToldOnce`,
`Inquests.AnOrderIsFollowedOnceItsOwnExchangeHasClosedTheLogin`, `BrokerTest.ALateFillOfAReclaimedGatewaysOrderNamesIt`,
`Shard.ASurplusFillFreesNoOrderOfItsLogin`.

**Cost.** A bit of a fill's record that earlier releases left zero.
