# The stream gave a tag for an order's id

**Found by** an outside test.

**How it showed.** With `send_before_saving`, an order filled before anything was saved. Its gateway, its adapter and the keepers crashed. A reader that came before the gateway's restart got the order with a tag in place of its id. The export, and a later reader, had the id from the ring.

**Cause.** The venue's ClOrdID had only a hash of the id, so the adapter's list had no more. A reader gives whichever record it meets first.

**Fix.** The ClOrdID [now gives the id exactly](../no-save-on-the-way.md), so every source has the same. Holding the line back until the ring turns up would have failed when it is lost, and left the tag in exports and inquiries.

**Test.** `Ahead.AnOrderThatOnlyTheVenueRemembersIsListedBookedAndCancelled`, `Seeds/AheadGames.*`, and the planted `unsaved_id_block`.

**Cost.** A connection's first order waits for a save. Records that release 0.5 wrote keep their tags, and inquiries still match those.
