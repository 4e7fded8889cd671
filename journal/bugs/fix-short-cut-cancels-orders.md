# A cut of 10 s cancelled a FIX client's orders

**Found by** an outside test.

**How it showed.** With HeartBtInt 30, cancel-on-disconnect orders went after 10 s, and not 72.

**Cause.** Every socket gives an unreachable peer up after 10 s.

**Fix.** A logged-on session's socket outwaits its heartbeats. A second Logon with the right secret restores the 10 s, or a client that had given the
connection up would be locked out meanwhile.

**Test.** `FixRequests.ACutMayLastAsLongAsTheHeartbeatsAllowUnlessTheClientCallsAgain`.

**Cost.** None.
