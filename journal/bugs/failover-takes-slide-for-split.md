# A new leader took a slide for a split

**Found by** an outside test.

**How it showed** A stock slid by a third over a day. After a failover it and its holders waited for `unrestrict`, and so they did again after a move
that had been confirmed.

**Cause** A new leader knew only the close, and took the whole move since for one step.

**Fix** A leader journals a stock's price whenever it has gone 5% from the last that was noted, unless the stock waits. A successor counts from there.

**Test** `MorningFailover` in `tests/simulation/jump_test.cpp`.

**Cost** A new record, `StocksFollowed`.
