# A cancel that was sent again lost its parties

**Found by** a review.

**How it showed.** The venue got the order's parties, and not the canceller's, if the gateway repeated the cancel after a restart. So it did with no fault, for a cancel that came before its order's answer.

**Cause.** A FIX ticket kept only the cancel's ClOrdID, and an incarnation left only the tokens of its unconfirmed cancels to the next. One that had overtaken its order was repeated bare too.

**Fix.** All keep the labels too. In a ticket they follow its last field, so earlier records read as before.

**Test.** `FixCrash.ACancelThatIsSentAgainHasItsOwnParties`, `FixCrash.SoHasOneThatWaitedForItsOrdersAnswer`, `InheritedCancel.*`, `CancelLabels.GoWithEachRepeatOfOneThatHasOvertakenItsOrder`.

**Cost.** A ticket is larger while such a cancel is pending.
