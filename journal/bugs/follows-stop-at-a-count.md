# Only 786,432 orders of an ended gateway could be asked about

**Found by** an outside test.

**How it showed.** With 800,000 open orders, the Follow of the last got no answer.

**Cause.** Each question took a place for its search, and none was given back.

**Fix.** An order that has rested or traded is followed by its token in the shard's journal, with no search. Other searches give way once they are
answered, since a fate can be found again.

**Test.** `Inquests.AnsweredSearchesGiveWayToNewOnes`.

**Cost.** None.
