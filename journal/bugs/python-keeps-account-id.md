# Python kept the id of an account that had left

**Found by** a review.

**How it showed.** By reading: an account that was closed, lost its place and was imported again has a new id. A running program's orders for it were blocked until it restarted.

**Cause.** `Gateway` kept each account's id from its first use.

**Fix.** It looks the name up each time, as it does a symbol.

**Test.** `test_an_account_is_looked_up_anew_as_its_id_may_have_changed`.

**Cost.** One more call into the library for each order.
