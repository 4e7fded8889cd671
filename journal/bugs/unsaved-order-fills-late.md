# The fill of an unsaved order was booked four seconds late

**Open.** `headroom simulate --seed 5000010372` at 544c9492 fails as `fill_late`, and was one of 600 seeds with adapters.

**Seen.** An adapter sent an order ahead of its save and lost power, and the order's gateway was killed. The restarted adapter found the order in the venue's list.
It filled 0.1 s later, and the ledger saved that fill after 4,259 ms, in the same entry that began the gateway's reclaim. The fill was booked once, and the gateway's budget stayed held meanwhile.

**Likely cause, not proved.** Such an order's fills are booked only when its login closes. That waited for another order, which the venue answered seconds late.
