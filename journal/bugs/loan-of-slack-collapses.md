# A small move took a whole loan of slack, and it never came back

**Found by** an outside test, and the simulator.

**How it showed.** A holder of 1,000 shares offered 2,150. After a rise of 0.3% all its orders got `recalled`, and it stayed stopped when the price was back.
And a fill that shrank a loan left another gateway a debt, which refused orders that fitted.

**Cause.** Only slack above the claims is lent. Each cut turned more of the offer into a claim, which called for the next cut, and those claims then kept out the loan
that would have ended them. Weight went to refused orders, and never to debts.

**Fix.** For a stopped account, `Leaning` works out from the probes what each loan would make of the claims, and the largest that fits is made. A gateway whose use
keeps the account stopped gets the weight that would end it. Both only choose among loans and weights that were safe before.

Keeping the whole loan out when none fits would have shown a smaller exposure, but a stop under a loan that doesn't fit also refuses an amend to fewer lots.

**Test.** `LeaningOffer` and `LeaningBid` in `tests/simulation`. Of 400 random cases of offers and moves, 15 stayed stopped before, and none do now.

**Cost.** While a larger loan waits for the debts to be reported gone, about a round trip, a stopped account's closes are refused. While the gateways' sum is beyond
the room in every scenario, the exposure shows the offer's whole charge. Orders whose worst scenario is no probe are not helped.
