# A free amend got a dearer token, which paid for the next amend

**Found by** an outside test, on real processes.

**How it showed.** An account of 5,000 bid 0.25 for 100 calls, which rallied to 3.14. It amended to 99 lots and then to 3.14, both for nothing, and filled a bid that needed 30,926.
The first amend alone had the account found in deficit, and its bid cancelled.

**Cause.** An amend that adds nothing is free, but its token named the charge at the new market. An amend pays only what it adds to the token, and an order holds at least its token.

**Fix.** Such a token names no more than the one it replaces. The ring's record says that the check took the amend to add nothing, and the agent rejects it if that was not so.
The credit limits' own patch for this gap is gone. The audit no longer asks such a token to cover the new market, and counts the order from its last charged approval.

**Test.** `FreeAmend`.

**Cost.** An amend that chases a rally pays for it.
