# A session that was taken from a living gateway heard of no fills

**Found by** an outside test.

**How it showed.** A gateway was cut off from the keepers alone, and its FIX client moved to another. A fill and a cancel of its earlier orders were not told until the cut healed.

**Cause.** The new holder followed orders only after their incarnation's reclaim. The old holder brings that about by sealing its journal, which needs the keepers.

**Fix.** After 3 s with no reclaim, the new holder also asks for the trades that are booked so far. It tells a cancel's end once those add up to what the exchange's answer says.
It can't seal the other's journal instead: no gateway's key may, or a stolen one could end them all.

**Test.** `FixMissed.AFillAndACancelAreToldThoughTheFormerHolderIsNeverGivenUp`.

**Cost.** An end that the client did not ask for there, and an order with a replacement in flight, still wait for the reclaim, as no record has them before it. `KnownIssue.AVenuesCancelIsToldThoughTheFormerHolderIsNeverGivenUp` shows that.
