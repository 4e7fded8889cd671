# A gateway that heard no ledger never saw an option's discount

**Found by** an outside test, on real processes.

**How it showed.** With the ledgers paused, calls worth 20 were quoted at 10. An order that needed 24,000 passed 200 ms later, on a room of 656.

**Cause.** Only the ledger read the discount on a tick.

**Fix.** A gateway counts each growth of a discount that its shard's word does not cover. A holder loses at most its units times that, so it counts as a move of that size against all that the account holds. Only accounts whose sheets have the option bear it, or all with options once the word is overdue. One bad quote so stops no account that has room.

**Test.** `BadPrint.AnOptionsDiscountCountsWhileTheLedgersArePaused`.

**Cost.** A tight holder is refused from 2 ms after the quote until the shard has seen it.
