# Three kinds of short print cancelled orders without the wait

**Found by** an outside test.

**How it showed** A volatility printed 1.5 for 0.3, and an account's offers of that call were cancelled in 0.3 s. A stock printed 12% low, and the bids
of an account that had bought it since its last run were cancelled within a second. So were a holder's, by a leader that took over during a print.

**Cause** Cancels wait if a price is in doubt or the holdings have just moved. The first asked only about underlyings, and the second only about the
run's holdings, as this leader had seen them move.

**Fix** An option's own volatility counts, and so does a move between two valuations in what has been traded since the run.
A new leader waits for an account that it finds beyond its room, as the last may have been waiting.

**Test** `DeficitProof.AShortPrintOfAVolatilityCancelsNothing`, `AShortPrintCancelsNothingThoughNoRunHasSeenTheHolding` and
`AShortPrintCancelsNothingThroughAFailover`.

**Cost** In those cases a real deficit's cancels come up to 5 s later.
