# The audit excused nearly every late fill under faults

**Found by** a review.

**How it showed.** By reading: `fill_late` could not fail in `chaos`, where some two nodes are nearly always faulty.

**Cause.** Any two faulty nodes excused a delay, though a fill needs only its exchange, a ledger and the keepers.

**Fix.** Only two faults among the ledgers and keepers do, or one of an exchange.

**Test.** `Rule.OnlyFaultsOfThoseThatBookAFillExcuseIt`.

**Cost.** None.
