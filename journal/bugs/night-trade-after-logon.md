# A trade from before a load was booked on top of it, if it came after the Logon

**Found by** an outside test.

**How it showed.** A venue sent the night's trade of 500 as a new message, 0.1 s after the morning's Logon. The statement had it, and the position was 1,100 for 600.

**Cause.** [The guard](load-doubles-late-trade.md) ended once the venue was in step, and never began if it stayed so through the load.

**Fix.** The adapter keeps the time and date of the last load that it was asked about, and of each split since, which covers only its own stock. A new fill from before that is held whenever it comes. With no TransactTime its TradeDate counts,
and with neither, PossResend on that business date. A fill of an open day order is never from before the night, whatever the venue's clock says.
An `open-day` within 0.1 s hid a load that changed no price. So any new date counts as a load if the adapter was asked that night, as it also is for a split or an expiry.

**Test.** `Matrices.ATradeFromBeforeALoadIsHeldThoughTheVenueIsInStep`, `Matrices.AnotherRevisionWhileALoadWaitsDoesNotHideIt`, `Matrices.NorDoesADayThatIsOpenedBeforeTheLoadIsLearned`, `Matrices.ASplitHoldsOnlyTheLateTradesOfItsStock`.

**Cost.** A trade that is reported after a load that it preceded stops its account until an operator settles it. One with no time, date or flag can't be told from a new one. The adapter's books have version 5.

**Since.** [Cutoffs](../late-trades.md) have replaced this rule, and `Late.*` its tests.
