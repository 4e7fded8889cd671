# A free amend at a bad print freed credit for good

**Found by** an outside test, on real processes.

**How it showed.** Offers held 144,000 of 150,000. At a print of 80 for 100 they were raised by a cent, and 33,600 more was then approved.

**Cause.** Such an amend's token names the lesser of two charges, and the order's share of the limit followed it.

**Fix.** An amend to no more lots at no bolder price keeps the margin that its order held, less its own retreat if nothing is in doubt. A first fix kept that too, and so blocked a bid that went down and back up. At the gateway, a fill counts for no less than that.

**Test.** `DoubtedCredit.AFreeAmendAtAPrintFreesNothing`, `DoubtedCredit.ABidThatRetreatsAtStillPricesMayComeBack`.

**Cost.** None: the manual said so already.
