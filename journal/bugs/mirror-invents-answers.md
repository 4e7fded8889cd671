# A shadow cluster invented the venue's answers

**Found by** an outside test.

**How it showed.** An amend that the drop copy showed first, and an order that was Pending New, were rejected. An order stayed charged all day if it was amended before it was shown, was rejected after New, or filled between two quick restarts. A late fill was booked on top of the statement. `shadow-report --since` paired an order with another day's answer.

**Cause.** The mirror kept one awaited request and one name for each order, learned its orders again only after a second, and its own answers counted as the venue's. The report chose by time before it matched.

**Fix.** It keeps each request, and what was last shown under each name. It is rebuilt from the books before the first report, and its answers prove no count. The report matches first.

**Test.** `Mirrored.*`.

**Cost.** In a shadow cluster, a fill with no time or date of an order that rested through a load is always held.
