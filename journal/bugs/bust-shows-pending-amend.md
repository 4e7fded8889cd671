# A bust that showed a pending amend cancelled a sound order

**Found by** a review, with random orders, amends and busts at a venue whose order session lags.

**How it showed.** An order for 10 with 4 filled was amended to 20, and the 4 were then busted. The drop copy brought the bust, with 16 open, before the order
session brought the Replaced. The order was cancelled as "put back", and its account stopped until then.

**Cause.** What a bust leaves open was compared only with the terms in force.

**Fix.** It may also fit a pending amend, which is charged already. The venue is asked a second later, as after [any bust](bust-overtakes-replaced.md).

**Test.** `BustUnderALargerAmend.*`.

**Cost.** Lots that a bust really puts back while a larger amend is pending are cancelled after that amend's answer, and not at once.
