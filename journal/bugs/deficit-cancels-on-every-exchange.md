# A deficit cancelled too much

**Found by** outside tests.

**How it showed.** It was cancelled in full at each exchange (deficit-cancels-on-every-exchange), once for each repeat at a paused
one (paused-exchange-repeats-deficit-cancel), at old charges (deficit-after-fall-cancels-too-many), with its hedges
(deficit-cancels-the-hedge), and past a covered order (deficit-cancels-past-covered).

**Cause.** The ledger named an amount, and each exchange, which has no model, counted it off against tokens' charges.

**Fix.** The ledger chooses the orders, newest first across all exchanges, among those that lose in the fullest scenario. It names
them by token, so a repeat does nothing.

**Test.** `DeficitProof.OneIsCancelledOnceAcrossExchanges`, `APausedExchangeCancelsOnce`,
`AfterAFallOrdersAreCancelledAtWhatTheyNeedNow` and `AHedgeIsSpared`.

**Cost.** As for [false deficits](fall-cancels-the-stop-loss.md).
