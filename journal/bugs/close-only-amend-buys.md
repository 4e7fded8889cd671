# A close-only account can move an old bid to the market

**Found by** an outside test. It is still open.

**How it shows.** A holder of 1,000 has a bid for 5,000 at half the price, and is made close-only. It amends the bid to the market, and holds 6,000. By reading, the same goes for a daily loss, `long-only`, and a lowered position limit or locate.

**Cause.** An amend needs the right to trade only for the lots that it adds (`Judge::need_of`). The resting lots keep theirs, though the new terms would not grant it. Margin is still checked.

**Why it is open.** A gateway does not know the position, so it can't tell that bid from a resting order that closes, which must stay free to follow the market. The ledger would have to say which resting lots are within the bound.
Until then, `headroom order cancel-all` after `close-only` ends such orders.

**Test.** `KnownIssueInTerms.ACloseOnlyAccountCannotMoveItsBidToTheMarket`, which is expected to fail.
