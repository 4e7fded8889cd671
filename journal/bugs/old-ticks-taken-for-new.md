# An agent that was held up twice broke the 50 ms bound

**Found by** reading the guard, while tracing why late nodes refuse orders.

**How it showed.** An agent read a fall that was 40 ms old, and was then held up again. The check approved an order 65 ms after the fall, which had cost
the account twice its allowance.

**Cause.** The shard has 2 ms to stop an account before the gateway counts a move itself, and those ran from when the agent read the ticks. Until then the
look had no end. An agent that stalled within them left holdings to the guess for a late agent, which is no bound.

**Fix.** Every look that a tick has passed ends `blind_max` after the feed left it. Each turn also publishes a ladder: for every 5 ms ahead, the swing of
the ticks that will be that old. A check passes only while its prices are under `blind_max` old, so its rung has every old tick. That replaces the
rule that a late agent's check counts all ticks, young ones too, as the worst mover's. With late nodes on simulated time, the ladder alone denied 15 to 18% fewer orders.

**Tests.** `OwnGuard.AMoveThatALateAgentHasJustReadCountsOnceItIsOld`, which catches the planted `old_ticks_taken_for_new`, and
`OwnGuard.AYoungTickCountsAgainstNoOrdersElsewhereThoughTheAgentIsLate`.

**Not reached by the seeds.** The old ticks and a fresh proof from the relay must come within 2 ms. The simulated feed sends every 5 ms, and a scenario
with two pauses of the agent got `prices_stale` at each of four phases.
