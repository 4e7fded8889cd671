# A gateway forgot at its restart a session that it had taken over

**Found by** an outside test.

**How it showed.** The session's own gateway was down and its client logged out. An order traded 12 s after its ExpireTime.

**Cause.** At its start a gateway claimed only the sessions of its own CompID.

**Fix.** It also asks the keepers which sessions it held last. It takes those after 2 s, which lets their own gateways go first, and gives each up once no
order has an ExpireTime.

**Test.** `FixRequests.AStandInThatRestartsStillExpiresTheSessionsOrders`.

**Cost.** None.
