# A false print left a false volatility

**How it showed.** ACME falsely printed 130, and a put's true price came meanwhile. The print ended, and the put was not quoted again. A minute later its holder's limit
was 165,974, for a true 75,800, and orders for 165,888 passed. A put's price that came just before its underlying's fall did the same, with no false print at all.

**Cause.** The feed turns an option's price into a volatility at its underlying's last price. The shard doubted that volatility, but took it for true once nothing had replaced it for `gain_wait`.

**Fix.** A reading is only as true as the price that it was read against (`publish::Readings`). Once the underlying has left that price, the feed remarks that the volatility is unproved, and
at a shard an unproved figure's time doesn't count. If the underlying steps back, the feed also takes the middle one of three volatilities: that from before the step, and the quote's at each price.
The feed keeps no clock for this. The shard takes a prompt return for the end of a bad print, and a late one for a new doubt.

| Option | Why not |
| --- | --- |
| Read the quote again at each tick. | After a real move the quote is stale. |
| Read it again only when the price steps back. | After a real spike to 110, a put's 0.30 would become about a quarter of that. |
| Go back to the earlier volatility. | It drops a rise that the quote shows at either price. |
| Only the remark. | It is safe, but writers are refused by a false volatility until the next quote. |

A restarted feed can't know how the volatilities that it takes over were read, so it marks them as inherited, and they are unproved too. That also tells them from a first quote that fits.
The shard used to guess which it was, and kept an old discount if the two were within 2%.

**What is left.** A print within a tenth of a scan range is believed, and so is its volatility. A true rise that is followed by a move, and by no other quote, waits for `confirm-prices`.

**Tests.** `Published.AVolatilityEndsWithThePrintOfTheUnderlyingThatImpliedIt` and the six after it, `OneDoubt.AnUnprovedVolatilityNeverLasts`, `LastedDiscount.EndsWithARestartedFeedsFirstQuoteThatFits`.
