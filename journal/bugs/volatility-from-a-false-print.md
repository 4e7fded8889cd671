# A false print leaves a false volatility (open)

**How it shows.** ACME falsely prints 130, and a put's true price comes meanwhile. The print ends, and the put is not quoted again. A minute later its holder's limit
is 165,974, for a true 75,800, and orders for 165,888 pass.

**Cause.** The feed turns an option's price into a volatility at its underlying's last price, and keeps it when that price is taken back. The shard doubts the new volatility,
but it lasts, as nothing replaces it. The shard's doubt of the underlying doesn't reach the feed.

**What a fix needs.** The volatility must end with the print that implied it, as a discount does. Implying it again at every tick would be wrong, since the option's price is then stale.
Going back to the earlier volatility is right only if the shard has found the print false, so the shard should learn what each volatility was implied at, and decide.

**Test.** `Published.AVolatilityEndsWithThePrintOfTheUnderlyingThatImpliedIt`, which is expected to fail.
