# An import's equity was taken at figures that were not the close's

**Found by** an outside test, and a review.

**How it showed** An import states its equity at the last close. The feed stopped at 101 before `close-day`, and came back at 91 before `open-day`: a
holder of 1,000 shares was imported with 10,000 too much. The same came of a volatility that had changed since the close, of a ledger that restarted
between the feed's stop and the close, and of a close by release a579be9.

**Cause** The import used the closes that options expire at, which a returning feed replaces, and which may be an earlier night's or missing. No
volatility was noted at all.

**Fix** At `close-day` the leader journals the volatilities, and the last prices if the feed has stopped. `risk-terms` keeps the volatility that it replaces.
A leader that has heard no price takes the earlier close only if its predecessors' marks agree with it. Otherwise that close is unknown, as is one
of an earlier release, and the import of a holder is refused.

**Test** `ClosingFigures` in `tests/simulation`.

**Cost** A new record, `ClosingFiguresNoted`. Shard 0's books have an entry for each option whose volatility the feed had changed. A volatility that was
in doubt at the close is still taken as it is at the import.
