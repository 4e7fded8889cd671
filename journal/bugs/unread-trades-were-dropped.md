# A trade that was not understood was dropped, or booked as another

**Found by** an outside test.

**How it showed.** The books had 0 for 9,000 shares, with no alert, if the trade came wrapped in another message type, inside a Canceled report, or in a retired sibling's instrument. A report of over 4,096 bytes was booked by its head, so calls became shares. A spread lost a leg unnoticed, and a stock was booked in the future that had its symbol, or in the common shares though it had another ISIN. A sibling's spread was held for good.

**Cause.** Each reader listed what it knew to be a trade, and ignored the rest. A summary needed one leg, and only one that this adapter booked. Siblings came from the cluster file alone.

**Fix.** Only listed harmless types are ignored. A venue's messages are read whole up to 1 MiB. An outside trade is indexed by its OrderID and CumQty, which an order's end must match. A summary needs every leg, whoever books it. A stated stock matches only a stock, each id must agree with the listing, and shard 0 says which siblings are retired.

**Test.** `Unread.*`, `VenueSession.ReadsALongReportWhole`.

**Cost.** More holds: at a venue that sends allocations or private messages. At first every end of an outside order was compared, which held sound ones whose fills were from before the founding or had another OrderID. So an end with no LastQty is compared only if nothing else can explain its count. For an order that outlives the day, that is any founding position in its instrument, a forgotten trade, a dismissed gap, or an account that came later. One that filled before the founding and left no position is held once.

**Still open** where something else can explain it (`AnOutsideOrderWhoseMissingTradeAnotherCouldExplainIsHeld`). A record of each outside order's start would tell, but a firm with many would push its real trades out of the 500,000.
