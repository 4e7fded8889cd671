# A bid for an option was valued above its own price

**Found by** the simulator, in seed 6004042, and then on real processes.

**How it showed.** An account of 100,000 bid 0.20 for 1,000 puts, which can cost 20,000 at most. The stock fell 8%, and the account could not buy one share.
In the seed, the audit called a sound approval 9.30 over for the same reason.

**Cause.** A passive order is valued as if it traded at the market. For a stock that adds little. An option's market can come to be many times the bid.

**Fix.** A gateway holds no more for such a bid than the larger of its price and its token's charge. The audit counts no more than the larger of what it loses at its own price
and what it needed at its approval. Both are still no less than what it can lose. Holding only what it loses at its own price would be tighter, but is harder to bound while its gateway is not heard.

The books kept a dead gateway's orders without their charges, and valued these bids at the market. They now keep the sum of the charges, in two bytes that were padding. Sums can't give the larger of price and charge for each bid, so the bids hold at most both together.

**Test.** `LeftBehindBid` in the simulator, and `OptionBid` for the audit.

**Cost.** None.
