# An account in deficit could not sell under a `limit` model

**Found by** an outside test.

**How it showed.** Under a firm's own model, an account with 1,000 shares was in deficit after a fall of 3%. A reduce-only sale of them all was
blocked.

**Cause.** Such a model gave only a limit, so nothing showed that a sale frees margin, and it was charged like any order.

**Fix.** The ledger [asks the model](../cover.md#a-model-that-gives-only-a-limit) about the portfolio after the closing orders. If the margin does not
rise, it lends the gateway a right that stands in for budget.

**Test.** `Liquidation.ClosesEveryHoldingOfAnAccountInDeficitAndOpensNone`, `Cover.OrdersThatEachLowerTheMarginDoNotPassTogetherIfTheyRaiseIt`,
`Inquiring.AnUnhedgedPortfolioTakesOneMoreQuestionHoweverManyOrdersCloseIt`.

**Cost.** Such an order waits for the ledger and the model, which is now also asked about portfolios that the account doesn't hold. No stored layout
changed for it.
