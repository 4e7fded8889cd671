# A name that halts just before a fall

**Open.**

**Seen.** A name ticked for the last time, its sector fell at once, and all prices then stood still. In 6 runs of 18 the ledger never estimated it, and 7,949 were approved in a room of 960.
With 0.3 s between the last tick and the fall it failed 2 runs of 8, and with 0.8 s none of 12.

**Cause.** The ledger sweeps the names every 0.67 s, and sees only which have changed. If the next sweep finds no change at all, those that changed in the last are taken to have stopped with their market.
So a name that halted before the fall looks like one that fell less.

Prices that only flicker between two levels probably count as still too, whenever two sweeps meet the same level. With nine names that did so, a silent tenth got no estimate in 4 runs of 6, and in 8 of 8 at 3fc5d14.

**Not tried yet.** Tell the sweep whether any tick has come since the last. Keep the time of each name's last tick, and excuse only those that ticked as late as their market's move.
