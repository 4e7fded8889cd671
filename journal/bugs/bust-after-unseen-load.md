# A bust after a load that the adapter never saw was booked

**Found by** a review.

**How it showed.** `open-day` followed a load within 0.1 s, and the load left a stock's price as it was. A bust of the day before's trade in it was booked, and not held.
That is right unless the statement already lacks the trade. Then it is undone twice.

**Cause.** Shard 0 says that the day was loaded only until it is opened. After that, a new price is the adapter's only sign.

**Attempts.** Taking several revisions at once for a load missed it, as that `open-day` is none. [New fills are held](night-trade-after-logon.md) after any night on which the adapter was asked,
but the same rule would hold the bust of every earlier trade after each expiry. Shard 0 would have to give the edition of its last load.

**Fix.** Shard 0 [states its last load](../late-trades.md), and the adapter no longer guesses.

**Test.** `Late.ABustIsHeldAfterALoadThatTheAdapterNeverSaw`, `Late.ANightWithNoLoadHoldsNothing`.

**Cost.** None.
