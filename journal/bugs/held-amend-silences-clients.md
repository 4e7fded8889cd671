# One amend that the venue held silenced all of a restarted gateway's clients

**Found by** an outside test.

**How it showed.** An amend stayed Pending Replace, as in a halt, and its gateway restarted. No FIX client heard of any fill or cancel of its earlier orders, on any account, and their budget stayed taken.

**Cause.** A login's orders are listed with their last terms, so it stayed open until each amend was answered.

**Fix.** At the fourth question, after 15 s, such an amend is rejected and the login closes. If the order's charge doesn't cover the amend, the order is cancelled under both names, and its account is stopped until it ends.
Listing the order at the larger terms would tell its client of an acceptance that may never come.

**Test.** `Matrices.AnAmendThatTheVenueHoldsDelaysItsLoginsCloseOnlySoLong`.

**Cost.** Clients still wait for up to 15 s, and for as long as the order session is down. If the venue takes a smaller amend after all, [its order stays](abandoned-amend-cancels-order.md) charged by the former terms.

**Since.** The login still closes then, but the amend [stays pending](amend-rejected-by-the-adapter.md).
