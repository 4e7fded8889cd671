# A stop went to the venue with a limit that its client didn't know

**Found by** an outside test.

**How it showed.** A FIX client's plain stop at 95 reached the venue as a stop-limit at 94.05. No report had a Price, so the client took its shares to be safe in a gap.

**Cause.** An order may trade no further than it was charged for. The binary protocol, C and Python gave that limit as `worst_price`, but FIX and `headroom order` left it out. The adapter
also rounded it to the venue's step, so a stop at 95.37 was told as 94.4163 and sent as 94.42.

**Fix.** FIX reports have it as Price, and `headroom order` prints it. The check itself rounds a stop's collar, as an adapter with the default `price_step` does.

**Test.** `Handled.AStopsLimitIsTheOneThatAVenueIsSent`.

**Cost.** A coarser `price_step`, and a market order's collar, are still rounded inwards at the adapter. No price on the venue's grid lies between the two limits.
