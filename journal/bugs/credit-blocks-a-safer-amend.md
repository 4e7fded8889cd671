# A full credit limit blocked an amend that only lowered a bid

**Found by** a trial on a running cluster.

**How it showed.** Under a limit of 15,000, a bid for 999 at 99 could not move to 98 after a rise of 1%.

**Cause.** The lots were charged again at the new price. The account's own check already spared such an amend.

**Fix.** The order keeps its charge. At first its new token named the higher one, which was [a bug of its own](free-amend-pays-for-the-next.md).

**Test.** `Credit.ABidThatMovesAwayKeepsItsChargeAfterARise`.
