# A bust with its trade's ExecID was dropped as a repeat

**Found by** an outside test.

**How it showed.** The books were flat while the venue had 1,000 shares, with no alert.

**Cause.** Reports of one name were compared by their terms, and a bust has none.

**Fix.** One that names itself as what it undoes is booked. Any other clash between a fill and a bust is held.

**Test.** `Matrices.ABustWithTheIdOfATradeIsNoRepeatOfIt`.

**Cost.** None.
