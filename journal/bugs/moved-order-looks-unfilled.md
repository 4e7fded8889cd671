# A look-up missed the fill of a moved account's order

**Open, and not traced.** `headroom simulate --seed 700000074` at 544c9492 fails as `wrong_look_up`. It was one of 144 seeds that both move accounts and have client terms.

**Seen.** An ended gateway's order had filled one lot, and the look-up answered none. The audit of the books had passed.
