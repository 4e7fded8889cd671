# After a restart, a fill waited for a round of all orders

**Found by** an outside test.

**How it showed.** A FIX gateway with very many orders restarted. Fills were then told 11 s late, and busts over a minute late.

**Cause.** The session asks the records about each order in turn: 512 open ones and 32 ended ones in 10 ms, at best. A round of 500,000 ended orders takes minutes.

**Fix.** The look-up lists the serials that trade or end after their incarnation's seal, and the session asks about those at once. The round stays, as the list is only a hint.

**Test.** `FixMissed.AFillAfterARestartDoesNotWaitForARoundOfAllOrders` and `Inquests.TheOrdersThatTradeOrEndAfterTheSealAreListedOnce`.

**Cost.** An index of the followed serials. A fill from between the crash and the seal still waits for the first round, as the list would otherwise begin with all that the incarnation ever traded. `KnownIssue.AFillFromBeforeTheSealDoesNotWaitForItsOrdersTurn` shows that.
