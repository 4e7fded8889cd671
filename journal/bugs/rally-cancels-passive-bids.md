# A rally made a deficit of a bid that it left behind

**Found by** an outside test.

**How it showed.** An account of 10,000 bid 0.65 for 70 calls, which can lose 4,550 at most. The stock rose 5%, the account was "in deficit by 8,139", and that bid
and an unrelated one were cancelled.

**Cause.** A charge values a passive bid as if it paid the market, which is safe as a reason to refuse. The ruling on a deficit did the same, at the present market.

**Fix.** In a ruling, such a bid counts for no more than the larger of its token's charge and what it needs at its own price.
The simulator's `missed_deficit` shared the mistake, and now takes passive bids at their own price.

**Test.** `PassingMove.ARallyMakesNoDeficitOfABidThatItLeavesBehind`, `PassingMove.ABidForCallsCanLoseNoMoreThanItsPremium`.

**Cost.** None. The account is still stopped while a stock bid's charge at the market doesn't fit. For options, see [the later fix](option-bid-valued-above-its-price.md).
