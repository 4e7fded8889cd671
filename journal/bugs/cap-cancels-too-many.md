# A cap cancelled orders that the true margin had room for

**Found by** the simulator, in seed 4002975.

**How it showed** An account with 100,000 of equity lost 500 on a round trip, and was then capped at 900. Of ten bids that needed 120 each, three
were left, where seven fit.

**Cause** An order is cancelled only if it is beyond the room at present prices too. That room took what fills had lost since the run from the cap,
though a new run takes it from the equity above the cap.

**Fix** For a ruling, the equity above the cap bears that loss. New orders still can't use it before a run.

**Test** `DeficitProof.ACapCancelsNoMoreThanTheTrueMarginNeeds`. The seed passes too.

**Cost** None.
