# A reduce-only order was cancelled by its own first fill

**Found by** an outside test.

**How it showed.** A holder of 100 offered 100, reduce-only. A drop copy with no ClOrdIDs brought a fill of 30 ahead of the order's New, and the other 70 were cancelled as `position_closed`.

**Cause.** The OrderID was not yet known, so the fill was booked as an outside trade. The position fell while the order still had all its lots.

**Fix.** A fill with no ClOrdID waits for the answers to the earlier orders of its account, instrument and side, if one of those that are open is reduce-only. It is in the books meanwhile.

**Test.** `ReduceOnlyAtAVenue.ItsOwnNamelessFillThatOvertakesItsAnswerCancelsNothing`, `ReduceOnlyAtAVenue.AnOutsideTradeWaitsForThatAnswerOnly`, `ReduceOnlyAtAVenue.AndForASecondAtMostEvenAcrossACheckpoint`.

**Cost.** A real outside trade may then be booked a round trip later, or at most a second.
