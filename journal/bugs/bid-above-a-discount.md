# A bid was not charged its option's discount

**Found by** reading, in an outside test's leads, and then shown on real processes.

**How it showed.** The model had a call at 20 and the feed at 14. An account of 20,000 was approved 16 lots at 20 for 19,093. Filled, they needed 28,600.

**Cause.** The ledger gives a holder no room for a discount, but the check valued the option by the model.

**Fix.** A bid pays for all that it is above the quoted price, and holds that while it is open. As the quote may be false, that part proves no block. A reduce-only bid is spared, since a short counts at the model's value.

A second outside test found that each amend paid the discount again, and that a restarted feed ended it at the gateways but not at the ledger. An open bid also kept its hold after a false quote had ended. All three are mended, the last by marking such a bid whenever the agent looks at its doubted orders.

**Test.** `BadPrint.ABidPaysForAllThatItIsAboveADiscountedPrice`, `DiscountedBid`.

**Cost.** Four bytes for each instrument in a gateway. A market order for such an option pays the discount too. When an option with open orders gets a discount, the agent passes over its orders' rows once.

**Later,** three ways round it were closed. A bid that was open before the quote is marked at once, and at each look from then on. The ledger withholds the discount of an adopted bid, as if all its lots were at their highest price. A shard tells a new gateway the discounts that it has noted, which count until the option's next quote.
`BidAboveADiscount` and `NewGateway` are the tests. The earlier test of the adopted bid showed nothing: its gateway died before the order had left.
