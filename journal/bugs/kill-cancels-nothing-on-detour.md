# A kill cancelled nothing while the leader was cut from an exchange

**Found by** an outside test.

**How it showed.** `kill --cancel` succeeded and the order filled. Deficit cancels and the closing of dead logins were
lost in the same way.

**Cause.** Only the drop copy took the detour through a standby.

**Fix.** Whatever a leader tells an exchange goes directly, and by the detour if there is one.

**Test.** `CancelRoutes.AKillTakesTheDetour`, `CancelRoutes.ADeadGatewaysLoginIsClosedByTheDetour`.

**Cost.** A second copy of each such message during a detour.
