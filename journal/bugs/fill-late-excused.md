# The audit excused nearly every late fill under faults

**Found by** a review.

**How it showed.** By reading: `fill_late` could not fail in `chaos`, where some two nodes are nearly always faulty.

**Cause.** Any two faulty nodes excused a delay, though a fill needs only its exchange, a ledger and the keepers. And a fault of a millisecond, or of another exchange, excused a delay of any length.

**Fix.** Only two faults among the ledgers and keepers do, or one of the fill's own exchange, and only until 4 s after their repair.

**Test.** `Rule.OnlyFaultsOfThoseThatBookAFillExcuseIt`, `Rule.TwoFaultsExcuseALateFillOnlyUntilSoonAfterTheirRepair` and
`Rule.OnlyAFaultOfItsOwnExchangeExcusesALateFill`.

**Cost.** None.
