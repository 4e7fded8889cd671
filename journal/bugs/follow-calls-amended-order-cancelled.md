# `follow` called an order cancelled that still rested

**Found by** an outside test.

**How it showed.** A program amended an order, and was killed before it had stored the answer. Its successor followed the order, got `cancelled`, and never heard of the fill.

**Cause.** An order counted as ended once nothing rested under the tokens that the program had given.

**Fix.** Before it calls an earlier process's order ended, the follower asks for its later amends, and settles them like any other. Follow has a field for that in what was padding.

At first a living gateway did not list amends, and called one rejected that had taken effect and then been cancelled. An outside test found that a successor's cancel then
had no outcome. The gateway now links each ended version to the next, and a reply says that a token was in force.

**Test.** `Binary.ASuccessorHearsOfAnAmendAndItsCancelWhileTheGatewayLives`, `Following.AmendsThatAnEarlierProcessNeverNotedAreFound`.

**Cost.** Such an end takes one more question. An ended order takes 32 bytes more in a standalone gateway.
