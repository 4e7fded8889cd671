# Idle connections shut out the console's kill switch

**Found by** an outside test.

**How it showed.** Beside 300 connections with no token, a kill got 503.

**Cause.** The first 256 connections kept their places, whoever held them.

**Fix.** The oldest that has shown no operator's token is closed to make way.

**Test.** `Server.IdleAndHalfSentRequestsMakeWayForAnOperator`.

**Cost.** In a flood, a viewer's request may be cut off.
