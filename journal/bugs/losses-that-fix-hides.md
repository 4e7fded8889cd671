# Three losses that FIX hides

**Found by** an outside test.

**How it showed.** A venue gap-filled an outside trade among the heartbeats of a long cut. Or it reset its drop copy while the adapter was off, and wiped one.
Or the trade came in the 0.25 s between the daily Logout and the Logon that resets.
The trade was not booked, and its account traded on, with a warning, an alert or, in the third case, neither.

**Cause.** In each, the venue sends the same bytes as when nothing has traded. The adapter guessed that nothing had, so as not to stop the firm each night.

**Fix.** It [no longer guesses](../proving-the-drop-copy.md). Each of the three is a gap, which the venue file's quiet hours or the venue's list of trades can clear.

**Test.** `DropCopyGaps.AGapFilledTradeAmongHeartbeatsStopsTrading`, `DropCopyGaps.ATradeThatAResetWipesWhileTheAdapterIsOffStopsTrading`,
`DropCopyGaps.ATradeBetweenTheDailyLogoutAndItsResetStopsTrading`, `Inquiry.*`, `QuietHours.*`, `VenueTest.TheVenuesListProvesAResetAndShowsTheTradeThatItWiped`.

**Cost.** A firm whose venue resets its numbers and lists no trades must state its quiet hours. There, a cut that outlasts the heartbeat needs an operator.
