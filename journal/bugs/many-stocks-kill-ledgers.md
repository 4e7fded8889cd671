# A firm of 710,000 stocks aborted every leader

**Found by** an outside test.

**How it showed.** Each leader broke an invariant as it took office, at every start.

**Cause.** The prices that a successor counts from went into one record, 12 bytes for each underlying. Past 699,050 that is more
than a journal's entry holds.

**Fix.** They are noted 32,768 at a time, and an entry ends when it is large. Who is silent changes only with the last part.

**Test.** `ManyStocks.AreNotedOverSeveralEntries` in `tests/simulation`.

**Cost.** None that was measured.
