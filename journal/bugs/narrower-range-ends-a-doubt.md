# A narrower scan range took a print's doubt out of the room

**Found by** an outside test, on real processes.

**How it showed.** A stock stood at a false 115 while `risk-terms` took its range from 20% to 12%. Then 67,200 was approved on a true room of 3,000.

**Cause.** A doubt's grade was worked out afresh for each holding, but the count of wide ones changed only with a tick. So the holding was neither among the sudden doubts, nor were wide ones looked for.

**Fix.** A revision grades the figure again.

**Test.** `Course.IsGradedAgainByANewScanRange`.

**Cost.** None.
