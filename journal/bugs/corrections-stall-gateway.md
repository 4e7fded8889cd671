# Corrections of old fills stalled a gateway

**Found by** an outside test.

**How it showed.** A FIX session had had 300,000 orders, and the venue corrected 100 of its first fills. Another client's checks took up to 4 s each, for 13 s in all.

**Cause.** For a trade on an ended order, the switchboard searched its ended orders from the newest, and the blotter then all the session's tickets. Both were
made for a rare fill just after the end. The agent searched in the same way for a correction that adds lots. A new incarnation, and the start of the FIX
service, passed over all tickets too.

**Fix.** `EndedRing` has an index, and the switchboard keeps each order's ticket number in it. The agent builds the index only when a search goes far back. Orders
that never traded have a ring of their own, so they don't push out those whose fills may be corrected. The store knows its open tickets, and closed ones
are taken up 512 a tick.

**Test.** `FixMemory.ACorrectionTakesNoLongerForALongHistory`, `Switchboards.OrdersThatNeverTradedNeitherHideNorDelayAnOldTrade`,
`EndedOrders.FindsJustThoseThatItWasGivenLast` and `FixMissed.EndedOrdersAreTakenUpAFewAtATimeAndNoneIsLeftOut`.

**Cost.** By the tables' sizes, about 32 MiB more for a standalone gateway and 4 MiB for an embedded one. The check allocates nothing for them.
