# Gateways approved at old prices while the relays were late

**Found by** an outside test.

**How it showed.** With both relays paused in a fall of 8%, up to 104,000 too much passed on an account of 100,000.

**Cause.** A gateway trusted its prices for 250 ms after their last proof.

**Fix.** It refuses once that proof is `blind_max` old, which is 45 ms by default. Each batch of prices proves its own age.

**Test.** `Storm.ADeadFeedStopsApprovals`, `Storm.AStuckAgentStopsApprovals`.

**Cost.** [Lateness turns into refusals](../one-bound-for-blindness.md#what-it-costs). A network slower than about 10 ms needs a higher `blind_max`.
