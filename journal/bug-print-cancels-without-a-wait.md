# Two kinds of short print cancelled orders without the wait

**Found by** an outside test.

**How it showed** A volatility printed 1.5 for 0.3, and an account's offers of that call were cancelled in 0.3 s. A stock printed 12% low, and the bids
of an account that had bought it since its last run were cancelled within a second.

**Cause** Cancels wait if a price is in doubt or the holdings have just moved. The first asked only about underlyings, and the second only about the
run's holdings.

**Fix** An option's own volatility counts, and so does a move between two valuations in what has been traded since the run.

**Test** `DeficitProof.AShortPrintOfAVolatilityCancelsNothing` and `AShortPrintCancelsNothingThoughNoRunHasSeenTheHolding`.

**Cost** In those cases a real deficit's cancels come up to 5 s later. A new leader doesn't know of a move that a run has already seen, and waits only
if the price is in doubt.
