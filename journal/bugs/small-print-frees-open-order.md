# A print of under two ranges freed an open order

**Found by** a review.

**How it showed.** A bid at 100 needed 20,800 after a confirmed fall to 90. A print of 105 let it hold 12,600, and the account spent the rest.

**Cause.** Orders counted at the worst of a span only after a jump.

**Fix.** At a sudden step, each open order that it would spare remembers the figure before, and holds what it needs there while the step is in doubt. An amend that chases the step, or adds lots, forgets it, as a new order would not have it. So no order comes to hold more than it did.
[Doing the like for new and adopted orders](../room-that-stays-open.md) was built, and taken out again.

**Test.** `LesserDoubt`, and `BadPrint.AFalseVolatilityFreesNoOpenOffer`.

**Cost.** What a real step frees of an open order comes back a minute later. Each such step costs the agent a pass over its orders' rows.
