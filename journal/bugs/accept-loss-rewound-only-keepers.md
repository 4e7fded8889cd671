# `accept-loss` took only the keepers back

**Found by** an outside test.

**How it showed.** After the documented steps, with `status` at 0, a shard approved orders and booked no more fills. Or a gateway's journal had a hole
that failed every export, or no shard opened, or the keepers stopped again minutes later.

**Cause.** Other nodes stayed with the lost history.

- An exchange had discarded the events that were confirmed in it, and ignored a leader whose term had gone back.
- The last keeper was not short itself, so it counted, and let a running writer skip to entries that nobody had.
- Archivers were told to start empty, though only their newest entries were in the way. They attested only their packs, and not all that they had read.

**Fix.** Every keeper stops when most are short, and consent fences the gateways. An adapter is asked to write its books again whole. The command
checks that an archiver can still rebuild the books, and has each void its later entries, by a mark in a new pack. An exchange that hears only a lower term or
position for half a second follows it, and says which events are gone. The leader records the skip, and alerts. A closed login is listed once more.

Having the command tell each exchange would have missed one that was down. Following a deposed leader for a moment is harmless, as it can save nothing.

**Test.** `AcceptedLoss`, `LostDisksOfAGateway`.

**Cost.** The command needs every ledger and archiver running. Lost fills are the operator's to book, and an order whose end was lost stays charged. A hole that
the last keeper already had, and that is in no archive, stays.
