# A reduce-only order opens a position just after another fill

**Found by** a review.

**How it showed.** An order that was not ahead of it, or an outside trade, took the holding. The reduce-only order filled milliseconds later.

**Cause.** A fill was counted at once, but nothing looked at the resting orders until the ledger's next word.

**Fix.** Each fill makes the exchange node look at once, so an adapter's cancel shares that fill's sync. The simulated exchange also checks before each
fill of a reduce-only order, which closes the gap there.

**It is still open at a real venue**, where both trades can be made before the first is reported. Only the venue could refuse the second, and it gets PositionEffect `C` for that.
Nothing on this side helps, short of never resting a reduce-only order beside another on its side, which forbids a target beside a stop and still leaves outside trades.

**Test.** `ReduceOnly.OpensNoShortRightAfterASaleThatWasNotAheadOfIt`, `ReduceOnlyAtAVenue.AnOutsideTradeCancelsItWithoutWaitingForALedger`, and
`ReduceOnlyAtAVenue.OneThatFillsBeforeItsCancelArrivesOpensNoPosition`, which is expected to fail.

**Cost.** One lookup for each fill at an exchange that knows any position. Not measured.
