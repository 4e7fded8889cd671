# In a crash of the whole market, a bad volatility made room

**Found by** a review.

**How it showed** All names fell 30%, which left an account next to no room. The volatility of its calls then printed 3.0, and its orders passed.

**Cause** A jump counts as lone unless the market has gone with it. That was asked of the underlying's price alone, and the answer was taken for the
option's volatility too.

**Fix** The market vouches only for the price. An order must also fit the room at the volatility that had lasted, as it must in a calm market.

**Test** `BadPrint.ACrashOfTheWholeMarketLendsABadVolatilityNoCredit`, and for a sound holder `PutsHedgeACrashInWhichVolatilityJumps`.

**Cost** In such a crash, what a real jump of a volatility by over half gains is no room for `gain_wait`.
