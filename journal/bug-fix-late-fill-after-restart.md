# After a restart, a FIX client did not hear of some fills

**Found by** an outside test.

**How it showed.** A fill after its order's end was never told. Nothing was told of any earlier order while an unrelated
exchange was down.

**Cause.** Only open orders were followed in the records, and only once every exchange had closed the old login.

**Fix.** Orders that have ended are followed for an hour. An order needs only its own exchange, once any order in its
instrument has shown which that is.
Still open: once the login is closed, an adapter books a late fill without its token, so that it frees no other order's
charge. No look-up finds that one (`KnownIssue.ALateFillOfAReclaimedGatewaysOrderNamesIt`).

**Test.** `FixMissed.AFillAfterTheOrdersEndAndARestartIsToldOnce`,
`Inquests.AnOrderIsFollowedOnceItsOwnExchangeHasClosedTheLogin`.

**Cost.** None.
