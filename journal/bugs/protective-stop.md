# A stop that only closes was blocked

**Found by** an outside test.

**How it showed.** An account with 500 of room was short 1,000 at 100. It could place a reduce-only stop at 105, but none at 115.

**Cause.** The stop was charged for the way from the market to its price. The position loses that with the order or without.

**Fix.** [Only what it pays beyond its stop counts](../cover.md#stops).

**Test.** `ProtectiveStop.NeedsNoRoomUnderTheStandInButForWhatItPaysBeyondItsStop`, `Cover.AStopThatOnlyClosesStaysHoweverFarTheMarketIs`.

**Cost.** Speed was not measured.
