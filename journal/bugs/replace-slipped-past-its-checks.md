# Two replaces slipped past their checks

**Found by** a review.

**How it showed.** A replace that came before its order's answer got a BusinessMessageReject, and took effect when it was resent. And after a rename, a replace under the
former symbol passed with a price in pence, or with the ISIN of that symbol's new holder.

**Cause.** The first refusal did not use up the ClOrdID. The second request was compared with whatever had the symbol by then, or with nothing.

**Fix.** The ClOrdID is spent as by any other refusal, and the request must agree with its order's own listing, and with no other: an outside test found a cancel with the true ISIN refused for the new holder's.

**Test.** `FixRequests.AReplaceThatCameBeforeItsOrdersAnswerDoesNotActWhenItIsRepeated`, `FixRequests.AReplaceUnderAFormerSymbolMustAgreeWithItsOrdersListing`, `FixRequests.ACancelUnderAFormerSymbolMayHaveItsOrdersOwnIsin`.

**Cost.** Such a replace must be sent again under a new ClOrdID.
