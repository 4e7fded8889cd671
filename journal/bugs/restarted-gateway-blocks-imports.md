# A gateway with no lease blocked imported names as unknown

**Found by** an outside test.

**How it showed.** After a restart, orders in imported accounts and symbols got a final block, through FIX and the
library.

**Cause.** It knows only the founding files until a shard speaks.

**Fix.** Without a lease an unknown name is refused with `lease_expired`.

**Test.** `Controlled.AnUnknownNameIsBlockedOnlyUnderALease`,
`FixCancels.WithoutALeaseAnUnknownNameIsRefusedAndNotBlocked`.

**Cost.** None.
