# A dismissed bust left its dismissed fill standing

**Found by** an outside test.

**How it showed.** 800 of a bid for 900 were reported at a wrong price, and busted. Both reports were dismissed. The client kept the fill, and only 100 lots stayed charged while 900 rested, so open orders came to 17,000 on 10,000.
A dismissed correction to more lots or another price was never told either, and a corrected short sale lost its mark.

**Cause.** A dismissed fill counted for its order, but its record had no terms for a bust to undo. Dismissed undoings had a path of their own, which knew only of fewer lots. The record of an order's fill lacked the mark.

**Fix.** The record has the terms that the order counted, with the mark. A dismissed bust or correction reaches the order as a booked one does, and so cancels an order that it puts back. It takes the earlier held reports of its trade with it, so that they count in order.

That left a third mistake, which failed 247 of 2,916 short stories: a held report's CumQty was compared with a count that later reports had changed. One with an ExecID of its own now needs no such proof, unless a later correction of its trade has been booked.

**Test.** `ModelVenue.AnOrderAndItsClientFollowWhateverIsDismissed`, `Dismissal.*`, `DismissedCorrection.*`, `CorrectedShortSale.*`.

**Cost.** Lots that a dismissed correction adds are booked and taken back, as two `attribution` lines.
