# An order that `send_through` never released stayed charged

**Found by** a review.

**How it showed.** The header promises a rejection after half a lease term. The order stayed open and charged until its caller released it, which might be never.

**Cause.** Only an exchange judges an order's age, and a held order never got there.

**Fix.** An order or amend that has waited for that long leaves by itself, marked as withdrawn. Its exchange rejects it, so the records are those of a late release.

**Test.** `Holdbacks.WhatIsNeverLetGoIsRejectedOnceAndFreesItsCharge`.

**Cost.** A look at each holding connection's oldest order in each turn.
