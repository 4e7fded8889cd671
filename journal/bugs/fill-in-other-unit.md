# A fill in another unit was booked at its face

**Found by** an outside test.

**How it showed.** A grain future was listed in cents, at 450. The venue reported a fill in dollars, at 4.50, and equity went from 30,000 to 252,767.

**Cause.** No field that states a unit was read, and any price above zero was believed.

**Fix.** A trade is held if it states another currency, price type, factor, contract size or kind of quantity. That also holds for the second copy of a booked
trade, as often only the drop copy states them. Most reports state nothing, so a price is also held if it is five times from both the opening price and its order's limit.
Units differ by ten times or more, and five still shows that after the market has halved or doubled.

Converting was rejected: a guess at the factor would move money. The live price would be a better witness, but the adapter hears no feed.

**Test.** `Units.*`.

**Cost.** An outside trade in a name that has really moved five times since the opening needs an operator. A report in another currency that doesn't say so is still booked.
