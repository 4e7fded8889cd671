# An order that `send_through` never released stayed charged

**Found by** a review.

**How it showed.** The order was open and charged until its caller released it, and only then rejected.

**Cause.** Only an exchange rejected an order, and this one had reached none.

**Tried, and undone.** The gateway sent it on as withdrawn after half a lease term. FIX orders wait in the same place for their save. With the keepers down, the exchange then rejected orders that no session had saved, and after a crash their clients were told that they had never left. `promises` failed on that in two of five runs on busy cores.

**Fix.** The gateway rejects it itself, once it is too old for any exchange to take. No exchange sees it. Orders that waited only behind it, or behind a cancelled one, then leave.

**Test.** `Holdbacks.WhatIsNeverLetGoIsRejectedHereAndFreesItsCharge`.

**Cost.** None.
