# Orders of more than 192 incarnations were never followed

**Found by** an outside test.

**How it showed.** A FIX session had lasting orders from 195 lives of its gateway. All filled, and it heard of 192.

**Cause.** The look-up has room for so many incarnations, and gave a place up only when nobody asked any more. A followed order is asked about for ever.

**Fix.** Those beyond a client's share queue, and the oldest that has answered gives way, 20 times a second.

**Test.** `Inquiries.AboutMoreIncarnationsThanOneClientHasRoomForTakeTurns`.

**Cost.** Such a client hears later, by a second for each 20 further lives, and each turn reads the shard's journal again.
