# A full account could not offer holdings of very different sizes

**Found by** an outside test.

**How it showed.** With 10,000 of one stock on offer, 100 of another were refused with `budget_elsewhere` for as long as that rested. After two small offers through
two gateways, a large one was refused and the account was stopped. In the simulator, 149 of 300 random portfolios could not be offered whole, holding by holding.

**Cause.** There were three.

- The [small loan](small-holding-cannot-be-sold.md) had to be twice the open orders, so a large open order prevented it.
- When it was lifted, the large loan hid the slack that small orders rested on. They became debts.
- [Earmarks](second-sale-on-another-gateway.md) were made only for an order that waited or had its money gathered, and a full account has none to gather.

**Fix.** Open orders are earmarked before the loan's bound changes either way, and what is earmarked doesn't count towards the bound. An order that is refused three times, while
the account's open orders don't grow, gets earmarks too. Now 900 of 900 such portfolios pass, at still prices.

**Test.** `UnevenSales.*`.

**Cost.** Each change of the bound takes a trade for earmarks, which refuses the account's orders for a few round trips, or until a cut-off gateway is reclaimed. Speed was not measured.
