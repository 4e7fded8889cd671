# An order that was amended twice could not be cancelled by its first token

**Found by** an outside test.

**How it showed.** After a restart, such a cancel got `cancel_rejected`, and the order rested on.

**Cause.** The chain of tokens was only in the dead incarnation's memory, and an exchange kept one earlier serial. A living gateway forgot the oldest links too, after
so many amends of any orders.

**Fix.** An exchange keeps an open order's first serial and its latest 256, and saves them. Only a cancel with the flag `any_token` uses them, so an adapter
replays its old inputs as before. A gateway sends a cancel whose chain it may have forgotten to every exchange. The switchboard keeps each open order's first
serial.

**Test.** `FormerTokens.*`, `FirstToken.*` and `Switchboards.TheFirstTokenServesHoweverManyAmendsFollow`.

**Cost.** An exchange's saved state has version 5. From its second amend on, an order takes about 70 bytes an amend there, up to 18 KB.
