# Cover rested on slack that was not there

**Found by** outside tests, on real processes.

**How it showed.** Under the model `"groups"`, a short sale that needed 67,200 passed on 10,000, beside a dead gateway's bid that no longer fitted. And at a print of 110 for 100, a bid that needed 120,000 passed on 2,331.

**Cause.** An order is free if it does not raise its group's worst cell. Whatever deepens one tail so makes slack in the other, though nothing may have paid for it.

**Fix.** While the open orders in the group don't fit, only a close gets cover, and only if it would without them. An order must also be free at each corner of its group's doubts.

At first only the holdings were moved to those corners. A seeded game then had two feeds at 87 and 96, and an offer of calls that was free at 87 went 7,633 over at 96. Now what the orders would lose more there comes off the slack too.

**Test.** Seed 31171 of `MisprintGames`, `Cover.LetsAHolderCloseInAFallThatIsInDoubt`, `Cover.SpendsNoSlackOfAnAdoptedOrderThatNoLongerFits`, `Cover.RestsOnNoSlackThatASmallPrintMakes`.

**Cost.** In a doubt, a request for cover values its group ten times, and not twice.
