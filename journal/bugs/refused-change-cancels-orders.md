# A command that changed nothing had cancelled orders

**Found by.** An outside test.

**How it showed.** A load that the ledger rejected, and a repeated `open-day`, had already cancelled good-till-cancelled
orders. A load that halved a future's price cancelled none.

**Cause.** The cancels came before the ledger had seen the command. Only stocks that seemed to have split counted as
repriced.

**Fix.** A known id is not planned again, and shard 0 tries a command out before any cancel. Any underlying that is
stated over 20% from both the feed's price and its last stated one loses its orders.

**Test.** `FewPlaces.LastingOrdersEndOnlyWithAChangeThatTakesEffect`.

**Cost.** One more check of the command at shard 0.
