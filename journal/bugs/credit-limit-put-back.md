# Lifting the last credit limit and putting it back stopped all trading under it

**Found by** an outside test, on real processes.

**How it showed.** Every order got `budget_elsewhere` until the ledgers were restarted, with no alert.

**Cause.** When limits begin, a gateway waits to hear that its earlier fills are booked. The home had told it so under the first limit, and tells only of changes.

**Fix.** It waits only for fills that it has not been told of.

**Test.** `DoubtedCredit.ALimitThatIsLiftedAndPutBackLendsAgain`.

**Cost.** None.
