# A cancel of another connection's order was never answered

**Found by** an outside test.

**How it showed.** The order ended, and the canceller heard nothing.

**Cause.** The report went only to the connection that had sent the order.

**Fix.** The canceller gets it too, or a refusal if the order ended in another way.

**Test.** `Switchboards.ACancelOfAnotherConnectionsOrderGetsOneAnswerHoweverThatEnds`.

**Cost.** None.
