# `set-terms` ended a gateway that had four million open orders

**Found by** an outside test.

**How it showed.** A position limit that no order was near made the cluster give the incarnation up.

**Cause.** The agent counted every open order against the new terms in one turn, which took longer than a lease. `set-credit` did the same for a new limit.

**Fix.** Both passes take 4,096 orders a turn, account by account. The gateway confirms the terms, or calls its credit whole, only after the last. The ledgers grant nothing by
them until then, as they already did while any gateway was unheard. A credit limit that has not changed keeps its count throughout, and each order moves to its new limits when it is next touched.

**Test.** `Busy.NewTermsCountOpenOrdersInBoundedTurnsAndAreConfirmedAfterTheLast` and `SoDoesANewCreditLimitAndAnOlderOneCountsThemThroughout`, which count the orders in each report.

**Cost.** Accounts under the new terms or limit wait one tick for every 4,096 open orders. An order under a credit limit takes 8 more bytes.

[Other passes](revision-ends-a-busy-gateway.md) still take one turn.
