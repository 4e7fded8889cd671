# The simulator passed ledgers without prices, and false or missed deficits

**Found by** outside tests, which met these bugs on real processes while every seed passed.

**How it showed.** A [deaf successor](new-leader-with-old-prices.md) granted without bound, [sound orders were cancelled](fall-cancels-the-stop-loss.md),
and [true deficits were missed](pair-orders-hide-deficit.md).

**Cause.** Seeds began at the opening prices, seldom cut a standby from the relays just before a takeover, and priced all orders near the market.
Nothing judged a cancel or an alert: the audit looks at approvals.

**Fix.** Seeds from 1,000,000 have those faults, so earlier ones play as before. `TrueBooks` works out an account's margin from the exchanges' events and
the tape. Every seed holds each cancel for a deficit to it, and the later ones each account's state after a run at still prices.

Random orders were not enough. With the old bugs planted, none of 200 seeds failed until the faults lasted 1.5 s and accounts filled all their room in them.
A rule that every *alert* be true at some prices was left out: a deficit by the run's own limit is one, though present prices show none.

**Test.** `Seed.NodesWithoutPricesBreakNoPromiseAndEveryDeficitIsTrue`. The planted bugs `grant_without_prices`, `deficit_without_prices`,
`deficit_by_charges` and `deficit_in_few_scenarios` undo the fixes, and seeds catch each.

**Cost.** A later seed takes about half as long again.
