# In a jump, a passive order's price counted as a gain

**Found by** a review.

**How it showed.** Seed 8302528 put an account 103.97 over its true limit. The fault below was found by reading for it. Other changes have since altered that seed, which passes with or without the fix, so it is not shown to be the cause.

**Cause.** A passive order counts as if it were at the market. The charge for a jump did so in its worst scenario, but in the others credited the order's distance from the true price.

**Fix.** Both use one figure.

**Test.** `JumpCharge`.

**Cost.** Some passive orders in options are charged a little more during a jump.
