# An amend was charged for more than it added

**Found by** an outside test.

**How it showed.** One was charged for lots that had filled. After a fall, one that halved a bid was blocked.

**Cause.** The check knew only the old order's token and quantity.

**Fix.** `submit` can also be given a `Standing`: what has filled, and the old worst price. A standalone gateway always
gives it. An amend to no more lots at no worse a price is free. The agent rejects one that its caller has undercharged.

**Test.** The last two tests of `tests/gateway/controls_test.cpp`, and
`Requests.AnAmendThatItsCallerHadUnderchargedIsRejected`.

**Cost.** An embedded C++ or C caller gains only if it gives it. C has two new functions for that, and its reports have `cause` and
`continues` in what was padding, so built programs keep working. The Python package follows the fills itself
(`test_an_amend_is_not_charged_for_lots_that_have_filled`), at a dictionary entry for each open order.
