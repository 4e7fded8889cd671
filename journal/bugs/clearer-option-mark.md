# A load ignored the clearer's option marks

**Found by** an outside test.

**How it showed.** A statement gave equity of 100,000 with 100 puts marked at 6.00. When the feed quoted the same 6.00, the equity changed.

**Cause.** Cash was worked out from the stated equity at the model's value of the options, so it was wrong by the difference from the mark.

**Fix.** An option's `price` in a load is the clearer's mark. It gives the holders' cash, and the volatility if the option is held.

**Test.** `Night.AnOptionsMarkGivesTheCashAndTheVolatility`.

**Cost.** Files must leave an option's `price` empty if it is not a mark.
