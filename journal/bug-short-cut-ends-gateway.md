# A cut of 0.8 s ends a gateway (partly fixed)

**Found by:** an outside test.

**How it showed:** After 13 of 20 cuts that dropped packets for 0.8 s, the gateway was given up, though 0.85 s
is promised.

**Cause:** A stalled connection was dialled again only every 40 ms, and all that had been sent on it was lost
with it. The sessions then waited for their next message to find the gap.

**Fix:** It is dialled at every sweep, each 20 ms. What was sent since the stall was noticed, up to 1 MiB, is
sent again on the replacement, and the receiver drops repeats by their numbers.

**Test:** `LoopTest.WhatIsSentLateInACutArrivesWithoutBeingRepeated`. With real cuts, on 32 cores at load
averages of 60 to 140, the gateway was given up in 1 of 8, in 2 of 25, and in 21 of 42 with three such
clusters on eight cores. Three more runs ended early, with a client refused as `lease_expired` for 5 s, as one
is whose connection outlives its incarnation; their logs were not kept. No quiet machine was to be had, so the
gain is not proved. A cut of 0.8 s leaves about 0.1 s for a dozen TLS handshakes.

**Cost:** Up to 2 MiB for each stalled peer.
