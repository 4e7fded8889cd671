# A reduce-only order passed orders that a real venue had yet to settle

**Found by** an outside test.

**How it showed.** A holder of 100 ended short 100. Once an ordinary sale's cancel had been refused before an auction. Once it had just been amended to the market, with no answer yet.

**Cause.** An order stopped counting as ahead when its cancel was asked for, and counted only by its terms in force.

**Fix.** It counts while its cancel waits behind an amend, and again once the venue refuses it. Under an amend it counts by the better price and the larger
quantity. For a reduce-only order that has just come, an amend towards the market may have traded already.

**Test.** `ReduceOnlyAtAVenue.UnlessTheVenueRefusesThat`, `ReduceOnlyAtAVenue.ACancelThatWaitsBehindAnAmendHasNotLeft`,
`ReduceOnlyAtAVenue.AnUnansweredAmendTowardsTheMarketMayHaveTraded`, `ReduceOnlyAtAVenue.ButItCancelsOnlyTheRestingOnesThatItWouldBeAheadOf`.

**Cost.** A reduce-only order may be cancelled for an amend that is then refused. A refusal is not saved, and counts again when the repeated cancel is refused. A new kind of event, `kept`.
