# A cut of 0.8 s ended a gateway

**Found by:** an outside test.

**How it showed:** After 13 of 20 cuts that dropped packets for 0.8 s, the gateway was given up, though 0.85 s
is promised.

**Cause:** A stalled connection was dialled again only every 40 ms, and all that had been sent on it was lost
with it. The sessions then waited for their next message to find the gap.

**Fix:** It is dialled at every sweep, each 20 ms. What was sent since the stall was noticed, up to 1 MiB, is
sent again on the replacement, and the receiver drops repeats by their numbers.

**Test:** `LoopTest.WhatIsSentLateInACutArrivesWithoutBeingRepeated`. With real cuts, 23 in a row passed, and
then 2 failed at a load average of 116 on 32 cores; another run had 1 in 8. Two runs ended early, with one
client refused as `lease_expired` for 5 s, which was not explained. So it is rarer, and not shown to be gone:
a cut of 0.8 s leaves about 0.1 s for a dozen TLS handshakes.

**Cost:** Up to 2 MiB for each stalled peer.
