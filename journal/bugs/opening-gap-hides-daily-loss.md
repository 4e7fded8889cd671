# A holding that opened with a gap counted for no daily loss while it kept falling

**Found by** an outside test.

**How it showed.** A stock opened 4% down, and fell by a further step within each `gain_wait`. Its holder lost 270,000 under a limit of 50,000, and bought on.

**Cause.** Lots that begin at a doubted price were priced in the day's start only once their name had no doubt at all.

**Fix.** They are priced once both ends of the present doubt give them the same start. That is so when the price before the gap has left the span.

**Test.** `DailyLoss.CountsFromAGapThatHasLastedThoughFurtherStepsAreInDoubt`.

**Cost.** None.
