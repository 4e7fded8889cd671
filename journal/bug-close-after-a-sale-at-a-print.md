# A holding is sold twice at a low print, first unmarked and then reduce-only

**Open.** **Found by** an outside test.

**How it shows.** A holder of 1,500 at 100 offers them at 50.01 during a print of 50, and then sells 1,500 reduce-only at 50. Both fill, and the limit ends at -64,985.

**Cause.** Each is excused what the print has cost the holding. A reduce-only order doesn't look at what unmarked orders have used, as that count includes cancelled ones and a close must pass in a real crash.

**Tried.** Only the other order of the two is fixed. Nothing was built for this one.

**Test.** `KnownIssuesPrints.AReduceOnlySaleAfterAnUnmarkedOnePaysForWhatExceedsAHolding`.
