# A new day stopped the firm while an exchange was away

**Found by** a review.

**How it showed** With an exchange away and a gateway restarted, `open-day` left every order refused until the exchange was back. So did a new scan
range, if the leader changed within a second.

**Cause** What a dead gateway holds was scaled only for scan ranges and volatilities, and only by a leader that had seen the old contracts.

**Fix** `order_growth()` also bounds days that pass, expiries and a future's floor. A change of what a lot is adds nothing, as its orders have ended
at every exchange first. The books keep the bound until the edition is confirmed. A new sector has none, as orders that shared a budget may then lose
together. Only a load brings one, and it is refused while an exchange is away.

**Test** `AbsentExchange.ANewDayStopsNoAccountThatHasRoomForIt`, `AbsentExchange.ALeaderThatBeginsJustAfterANewScanRangeDoesNotWaitForIt`,
`OrderGrowth`.

**Cost** When an option expires, a dead gateway's stakes count nine times until it is reclaimed. A checkpoint has 8 more bytes.
