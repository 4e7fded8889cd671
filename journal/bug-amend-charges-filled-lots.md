# An amend was charged for more than it added

**Found by** an outside test.

**How it showed.** One was charged for lots that had filled. After a fall, one that halved a bid was blocked.

**Cause.** The check knew only the old order's token and quantity.

**Fix.** `submit` can also be given a `Standing`: what has filled, and the old worst price. A standalone gateway always
gives it. An amend to no more lots at no worse a price is free. The agent rejects one that its caller has undercharged.

**Test.** The last two tests of `tests/gateway/controls_test.cpp`, and
`Requests.AnAmendThatItsCallerHadUnderchargedIsRejected`.

**Cost.** An embedded C++ caller gains only if it gives it, and the C interface can't.
