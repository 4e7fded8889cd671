# An order that only its venue knew was called dead

**Found by** an outside test. It is open, for `send_before_saving = true` only.

**How it showed.** An adapter crashed within a save of an order, and the order's gateway ended before the adapter was back. The venue acknowledged it 6 s late, or gap-filled its reports, or left out the Account. The client was told that the order was over, its charge was freed, and it filled beside a second one: 1,200,250 of margin on 1,000,000.

**Cause.** The gateway's login is closed once the order session is in step, and its list then has only the orders that the venue has told of.
