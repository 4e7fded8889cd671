# An outside order's bust under its new OrderID is held

**Found by** an outside test's fuzzer. It is still open.

**How it shows.** A venue gives an outside order a new OrderID at an amend, and then busts or corrects an earlier fill under that. The report is held, as its trade "is not known".

**Cause.** An outside trade is known by its OrderID and ExecID together, since an ExecID may come again on the other side of a trade. Only the cluster's own orders keep their former OrderIDs.

**What a fix needs.** A stored link from each new OrderID to the former. A Replaced gives only the former ClOrdID, which outside trades don't keep. That has not been built.

**Test.** `KnownIssueAtAVenue.AnOutsideOrdersBustUnderItsNewOrderIdIsBooked`, which is expected to fail.

**Cost.** The account is stopped until an operator books the report with `correct` and dismisses it.
