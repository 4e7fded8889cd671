# The FIX adapter froze while the keepers could not save

**Found by** an outside test.

**How it showed.** With two keepers down for over one heartbeat, or with over 256 open orders, `kill --cancel` cancelled nothing. With a standby it never did.

**Cause.** A session blocked the loop until a message's number was saved, and set only 256 aside. An adapter with a standby gave its books up when the keepers fell silent, though nobody could take them.

**Fix.** A session never waits. It queues a message whose number is unsaved, and the order session keeps 8,192 numbers aside, and four for each open order. The adapter and its standby tell each other whether they hold the books, and the holder stays while the other does not. Staying for as long as one keeper answers would have kept the standby out after a cut between two sites.

**Test.** `VenueSession.SendsItsCancelsWhileNothingIsSavedButNoUnsavedNumber`, `RowJournals.ItStaysForAsLongAsItsStandbySaysThatItHasNoBooksEither`.

**Cost.** A larger gap fill after a crash. The drop copy sends nothing during the outage, so the venue may end it. With the standby down too, the adapter still gives up.
