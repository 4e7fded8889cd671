# A dividend stated in cents

**Seen.** A stock closed at 100, and the files had 99.76 with an `ex_dividend` of 24. The load expired its options at 123.76 and assigned calls that had lapsed. The equity was unchanged, so nothing objected.

**Cause.** A stated dividend was believed outright, although the feed's close and the holders' cash both bear on it.

**Fix.** The load objects if the fall and most holders' cash are each under half of it, and it would either change an expiry or put the close over 4% too high.
The cash alone is enough, since a feed's close may be ex-dividend already. Under the simulated feed there is no close to check against.

**Cost.** One pass over the holders of each stock that states a dividend, in the tool. The test is `AStatedDividendThatNeitherTheCloseNorTheCashBearsOutIsAskedAbout`.
