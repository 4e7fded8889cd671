# A triggered reduce-only stop was never marked again

**Found by** an outside test.

**How it showed.** It rested while the market rose 22% past its limit, and the account spent the room that its fill then
took.

**Cause.** A waiting protective stop is held at a price that is never through the market, and nothing put its own back.

**Fix.** The agent watches those stops, and marks each at its own price once the market has reached it. A touch that is
over within one of the agent's turns can be missed.

**Test.** `LiveStop.IsMarkedAgainstTheMarketFromThenOn`.

**Cost.** One price for each instrument that has such stops, in each turn with new prices. Not measured.
