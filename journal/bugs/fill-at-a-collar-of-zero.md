# A fill at a collar of zero was held

**Found by** `headroom bench chaos --venue fix`, in its first run.

**How it showed.** A market order to buy a nearly worthless option had a collar below a cent, and went to the venue with a limit of 0. Its fill at that price was held, and its account stopped.

**Cause.** A price of 0 is believed at an order's own limit, but the books have the collar from before its rounding.

**Fix.** A buyer's collar below a cent counts as a limit of 0.

**Test.** `Units.AMarketOrderWhoseCollarWasRoundedToZeroMayFillAtThat`.
