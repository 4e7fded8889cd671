# An upgrade after a crash replayed the adapter's inputs by new rules

**Found by** an outside test.

**How it showed.** An adapter with books of version 4 had booked a late trade, and was killed. Its successor held that trade, so the next fill took a number that the ledger already had, and was dropped.

**Cause.** The rules that came with version 5 were turned off only for the inputs of versions 1 and 2.

**Fix.** They are off for all earlier versions, until the checkpoint that ends the replay.

**Test.** `Matrices.TheInputsThatFollowBooksOfVersion4AreBookedAsTheyWere`.

**Cost.** None.
