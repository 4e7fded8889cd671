# A contract that had been settled could be booked at a gain

**Found by** a review.

**How it showed.** By reading. `correct`, `move-position` and `import` checked such a position at today's price, and the books then ended it at the price of its own night.

**Cause.** Only the books knew that price.

**Fix.** The tool asks shard 0 for it, and values what the settlement will give. If the books have none, as after a split, the position can only be taken away.

**Test.** `Decisions.WhatAnEarlierNightSettledIsValuedAtThatNightsPrice`.

**Cost.** One question for each such position.
