# `value_max` was measured at the charge's price

**Found by** an outside test.

**How it showed.** A limit of 100,000 passed 121,485 and blocked 98,000.

**Cause.** It used the quote's value, which is padded against the order.

**Fix.** It uses the market's price.

**Test.** `Controlled.ValueIsMeasuredAtTheMarketsPriceOrTheOrders`.

**Cost.** With `value_max` set, an order for an option takes one more valuation. Not measured.
