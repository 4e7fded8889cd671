# An order that only its venue knew was called dead

**Found by** an outside test, with `send_before_saving = true`.

**How it showed.** An adapter crashed within a save of an order, and the order's gateway ended before the adapter was back. The venue acknowledged it 6 s late, or gap-filled its reports, or left out the Account. The client was told that the order was over, its charge was freed, and it filled beside a second one: 1,200,250 of margin on 1,000,000.

**Cause.** The gateway's login is closed once the order session is in step, and its list then has only the orders that the venue has told of.

**Fix.** A Pending New counts as telling. A login stays open while an order whose reports have no Account is being cancelled. No order goes ahead to a venue that has rejected the request for its list.

That left a venue that says nothing of an order in time. Now the login stays open until the venue has spoken of [as many requests as it has had](../counting-lost-requests.md). A fill with no ClOrdID that comes first is given to its order.

**Test.** The seeds with adapters, and `Ahead.*`. The planted `silence_closes_a_login` is the bug itself.
