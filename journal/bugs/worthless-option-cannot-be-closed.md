# A short could not buy back a worthless option

**Found by** a review.

**How it showed.** A reduce-only bid of a few cents was blocked by the price collar.

**Cause.** The collar is a fraction of the option's value, which was next to nothing. Nobody offers an option at that.

**Fix.** For a reduce-only buy, the collars take an option to be worth at least 0.05, or 0.5% of its underlying if that is less.

**Test.** `ReduceOnly.BuysBackAWorthlessOptionForAFewCentsWithinTheCollar`.

**Cost.** Speed was not measured.
