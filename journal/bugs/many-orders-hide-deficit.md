# Very many small orders hid a deficit

**Found by** an outside test.

**How it showed** An account had four large bids, and then 70,000 small ones. After a withdrawal they needed twice its limit, with no alert or cancel.

**Cause** An exchange listed only the newest 65,536, and the ledger took those for all.

**Fix** The exchange sums the older ones by their terms. A sum goes by the token of its newest order, so a round cancels only that one, and the next
sees further.

**Test** `ExchangeTest.OrdersBeyondWhatOneAnswerListsAreSummed`.

**Cost** An answer takes a pass over all the account's orders. Beyond 65,536 sums the oldest orders are still left out, which finds too small a deficit.
