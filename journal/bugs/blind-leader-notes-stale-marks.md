# A leader without prices noted stale marks

**Found by** a review, and then an outside test.

**How it showed.** A gateway approved sales in a dip that its leader never saw, and was paused. The next leader allowed nothing for
their rise, and open orders came to 117% of equity.

**Cause.** The journal's range of prices, from which a silent gateway's orders are valued, had only what the leader had heard.

**Fix.** A leader that lacks prices which gateways have stops every account, and widens the range by a scan range each way. One
that has never had prices leaves its predecessor's notes alone.

**Test.** `StalePrices.ADeafLeaderWithNoStandbyToTurnToStopsEveryAccount`. `ASuccessorAllowsForOrdersThatPassedUnderADeafLeader` plays
the whole case, which the gateway's own guard now keeps within the limit even without the wider range.

**Cost.** What a gateway holds counts about double if it falls silent in such a spell, until it reports or is reclaimed.
