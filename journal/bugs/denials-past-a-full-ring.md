# Denials past a full ring left no trace

**Found by** reading the code.

**How it showed.** With the keepers away, an embedded gateway with a ring of 1,024 denied 3,000 orders. Its journal later had 896, and no sign of the rest.
A standalone gateway gave one total, with no connection or time.

**Cause.** The check dropped a denial that found no room in the ring.

**Why no rule keeps them all.** Every order must be answered, and the outage may last for any time. Clients choose each order's account, price and size, so `n` denials
are one of at least 2^n histories, and `m` bits of memory or local disk tell only 2^m apart. Not answering would only move the loss to orders that have no answer either.
The same holds for a count by connection, as clients may reconnect without end.

**Fix.** `Omissions` keeps each connection's first and last such denial whole, and counts those between. They are recorded once there is room, or into the ring's reserve at an
orderly end, as plain denials with a text. So the format is unchanged, and the two rows give the time and the ids of what is missing. Both kinds of gateway use it.

**Test.** `Flood.TheJournalCountsTheDenialsThatAFullRingHadNoRoomFor`, `Omissions.PastTheirLimitConnectionsShareOneCount`,
`Switchboards.DenialsWaitForAFullQueueAndTheOverflowIsCounted`.
