# New was told before the order had left

**Found by** an outside test, which failed about once in ten runs on starved cores.

**How it showed.** A FIX gateway was killed just after it had told New for a burst. In 2 runs of 12, 36 and 68 of the last 100 orders never traded.
Each of those was told Canceled after the restart, so nothing was lost or untold. But a client takes New to mean that its order works.

**Cause.** One save lets an order leave and lets New be told. New went at once, while the order waited for the agent's tick, and up to two more for its batch.

**Fix.** The agent publishes how far the exchanges have confirmed the ring's requests, and New waits for that. An exchange that is silent holds it up for
an eighth of a lease term at most, and not at all once it counts as out of reach.

**Test.** `FixCrash.NewWaitsUntilTheOrderIsAtItsExchange`, `FixCrash.NoReportWaitsForThat`, `Holdbacks.AnOrderHasPassedOnceItsExchangeHasItOrHasBeenSilentForAWhile`.

**Cost.** New comes a round trip to the exchange node later. No order leaves later, and no report waits: one brings its order's New with it. Beside a silent exchange, New can still be followed by Canceled.
