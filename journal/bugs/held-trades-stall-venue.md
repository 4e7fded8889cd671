# Held trades stalled the adapter

**Found by** an outside test.

**How it showed.** With 20,000 option trades held for an unknown account, an import stopped the venue's orders for seconds.

**Cause.** All held trades were tried again in one turn, and each searched every listed option.

**Fix.** [The account is looked up first](../venue-reports.md#held-trades), options are found through an index, and at most 256 trades are tried in a
turn.

**Test.** `Matrices.HeldTradesAreBookedAFewAtATime`.

**Cost.** A long queue is booked over several turns. The index's memory was not measured.
