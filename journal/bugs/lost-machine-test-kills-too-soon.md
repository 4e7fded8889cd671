# Two tests judged a moment that they had not waited for

**Found by** CI, on an overloaded host.

**How it showed.** Once, `FixLive.AnotherGatewayTakesTheSessionOfAMachineThatIsLost` never heard of its fill. Once, `promises` reported `leaked_budget`. Neither log was kept, and neither came again on busy cores.

**Cause.** Both are by reading. The first test killed the gateway as soon as it had New. But New is sent when an order is let go, and the agent sends it a moment later. An order that is lost
in between is rightly cancelled, and has no fill. The test also dropped its first engine without waiting for that to read its socket, where the fill might be.

`promises` waited until nothing was held back, and then judged a later reading. A new leader holds back all that the last one had lent until each gateway has reported, and starved leaders change at any time.

**Fix.** The first test has the exchange answer a later request before the kill, and waits for its engine to see the break. `promises` judges the reading that it has waited for. A real leak never ends, and still fails.

**Test.** `FixHeard.LotsAreThoseBookedAndEveryOrderEnds` looks for a lost fill through crashes and resets at any moment.

**Cost.** None.
