# One absent exchange refused closes and limited accounts elsewhere

**Found by** outside tests.

**How it showed.** A fill that was stuck at one exchange refused the account's reduce-only orders at all others
(stuck-fill-refuses-closing). With an exchange down and a gateway restarted, a failover refused every order under a position limit
(failover-stops-position-limits).

**Cause.** A right was granted only once all of the account's fills were booked, and all incarnations had reported their open
orders.

**Fix.** Both waits now concern only the instrument's own exchange. A dead gateway's orders that it has listed count against the
limit.

**Test.** `AbsentExchange.AFillThatIsStuckThereHoldsUpNoCloseElsewhere` and `APositionLimitHoldsElsewhereThroughAFailover`.

**Cost.** None that was measured.
