# After a break, a fill came before its order's answer

**Found by** an outside test.

**How it showed.** A connection broke with an answer on its way. `headroom::Client` delivered the fill under a token that its caller had never seen, and the caller dropped it.

**Cause.** A resumed connection gets its missed reports at once, but a missed answer only by an inquiry, and only once it is saved.

**Fix.** `Client` seals its unanswered ids with an inquiry and repeats them, which fetches their first answers. It holds reports back until those have come.
The protocol is unchanged.

**Test.** `Binary.AnAnswerThatABreakSwallowedComesBeforeItsOrdersReports`.

**Cost.** After such a break, reports wait for one round trip.
