# A client was told of an amend that the venue refused, after a restatement

**Found by** an outside test.

**How it showed.** A venue restated an order for 10 to 8, and its client amended it to 8. The order filled before the amend came, and the venue refused that. The client heard `amended`.

**Cause.** An end with the amend's total and not the former one accepts it, under any name. The books compared it with the terms that they had sent.

**Fix.** They keep the terms that the venue last stated. An end that has those accepts an amend only under the amend's own name.

**Test.** `Unread.NorHasOneThatTheVenueHadRestatedToThatTotal`.

**Cost.** 16 bytes in each order's row.
