# The upgrade forgot a resting order's bust

**Found by** a review.

**How it showed.** An order that had had a bust rested through the upgrade from a579be9. Its next fill was held as a
repeat, which stopped the account. An amend would have reopened the busted lots with no charge.

**Cause.** That release didn't count undone lots, and its trades don't name their orders. The upgrade took the count as zero.

**Fix.** Each open order of those books that has fills is marked. The venue's first count of it, in a status or in a fill's
CumQty, shows what was undone. Its amends are rejected until then. Books that 48f9187 has upgraded get the same.

**Test.** `FirstBooksWithBusts.*`, on books that a579be9 wrote.

**Cost.** Version 3 of the books. Such an order can't be amended for about a second after the upgrade.
