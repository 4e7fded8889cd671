# A FIX mass cancel walked all of its session's orders, by their symbols' text

**Found by** an outside test.

**How it showed.** With 300,000 orders, other clients waited hundreds of milliseconds. After a rename it found nothing,
and a cancel or replace under the new symbol was rejected.

**Cause.** There was no index, and an order kept only its symbol.

**Fix.** An order keeps its instrument's id, and open orders are grouped by instrument, account and side.

**Test.** `FixCancels.AMassCancelFindsItsOrdersAmongThoseOfAnEarlierProcessAndThisOne`,
`FixCancels.AnOrderIsReachedUnderItsInstrumentsNewSymbol`.

**Cost.** One more entry in a tree for each FIX order. A mass cancel still takes time for each order that it does
cancel.
