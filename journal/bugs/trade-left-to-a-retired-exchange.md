# A trade that was left to an adapter which never came back

**Found by** a review.

**How it showed.** Two adapters shared a drop copy. One was down when a trade in its instrument came, and was then retired. Nobody booked the trade.

**Cause.** The other adapter dropped such trades, and kept nothing. For the same reason it would book again, after the retirement, a repeat of one that had been booked.

**Fix.** It remembers them among its trades, and asks its siblings whether they pass orders. One that does so 2 s after a trade has read it. The others are held at the retirement.
They are not booked, as the lost adapter may have got that far.

**Test.** `LeftToASibling.*`.

**Cost.** A sibling's trades count among the 500,000 that are remembered. Those of its last 2 s need an operator even if it had booked them.
