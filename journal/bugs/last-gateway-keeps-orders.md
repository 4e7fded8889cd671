# Cancel on disconnect did nothing when the last gateway died

**Found by** an outside test.

**How it showed.** The order traded 8 s after its gateway was killed.

**Cause.** The cancel came only with the closing of the login, and a leader that hears no gateway gives none up.

**Fix.** The leader tells the exchanges of a lapsed lease. One that doesn't hear the login either cancels those orders.
The budget stays held.

**Test.** `CancelRoutes.TheLastGatewaysDeathCancelsOnDisconnect`, `Cancels.OnDisconnectNeedsTheLoginSilentHereToo`.

**Cost.** None.
