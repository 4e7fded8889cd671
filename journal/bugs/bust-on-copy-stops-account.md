# A bust on the drop copy alone stopped its account for good

**Found by** an outside test.

**How it showed.** A back office busted a fill of 100 on the drop copy. The order session's status still had CumQty 100, which was taken for missing trades.

**Cause.** [The question after a bust](bust-overtakes-replaced.md) assumed that the order session would learn of it.

**Fix.** The adapter remembers the lots that only the drop copy has undone. A count that is too high by exactly those shows nothing missing, until the order session has shown that it knows of the bust.

**Test.** `Matrices.AnOrderSessionMayKeepCountingWhatOnlyTheDropCopyHasBusted`, `Matrices.ButOnceItHasToldOfTheBustThatCountIsOfAMissingFill`.

**Cost.** Meanwhile a missing fill of just that size shows only as a gap in the drop copy.
