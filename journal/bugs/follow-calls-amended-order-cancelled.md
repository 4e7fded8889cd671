# `follow` called an order cancelled that still rested

**Found by** an outside test.

**How it showed.** A program amended an order, and was killed before it had stored the answer. Its successor followed the order, got `cancelled`, and never heard of the fill.

**Cause.** An order counted as ended once nothing rested under the tokens that the program had given.

**Fix.** Before it calls an earlier process's order ended, the follower asks for its later amends, and settles them like any other. Follow has a field for that in what was padding.

**Test.** `Following.AmendsThatAnEarlierProcessNeverNotedAreFound`.

**Cost.** Such an end takes one more question. If the order's standalone gateway still lives, an order with an unnoted amend is heard of only after that gateway's end.
