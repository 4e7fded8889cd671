# A print in doubt ended a quiet name's estimate

**Found by** an outside test, on real processes.

**How it showed.** A market fell 10%, and the estimate left a quiet name's holder 12,000. The name printed 110, and 99,360 was approved.

**Cause.** Any tick ended the estimate, and the doubt began at the stale price.

**Fix.** The estimate stands until that doubt is over.

**Test.** `QuietNames.AnEstimateOutlastsAPrintThatIsInDoubt`.

**Cost.** A name that reopens against its market gives its holders' room back a minute later. This fix had [three faults](estimates-around-a-print.md).
