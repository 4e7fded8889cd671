# The adapter cancelled an outside order named MANUAL-17

**Found by** an outside test.

**How it showed.** At its first start, the adapter took the order for one that its books had lost.

**Cause.** Any six capitals, a dash and a number passed for an adapter's name.

**Fix.** The last two of the six now follow from the first four. One foreign prefix in 676 still passes.

**Test.** `Matrices.AnOutsideOrderWithANameLikeOursIsLeftAlone`.

**Cost.** None.
