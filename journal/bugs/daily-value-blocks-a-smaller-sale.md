# Near a limit on daily value, no sale under the market could be amended

**Found by** an outside test, on real processes.

**How it showed.** A stop to sell 1,000 at 90 held 100,000 of 105,000. An amend to 990 lots was blocked.

**Cause.** The old lots were valued at their limit, and the new ones at the higher of that and the market.

**Fix.** One function values both. If the market has risen, the order holds less than the check then thinks. An amend to no more lots keeps the old value, and for any other
the agent takes what is lacking, or rejects it. A caller that sends its own orders can't be stopped by the agent, so its amends that add value are credited only the old limit.

**Test.** `FreeAmend.OfASaleUnderTheMarketNeedsNoMoreDailyValue` and `FreeAmend.OfASaleGetsNoDailyValueFromARise`.

**Cost.** None.
