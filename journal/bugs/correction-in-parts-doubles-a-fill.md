# A FIX client was told twice the lots of a corrected fill

**Found by** an outside test.

**How it showed.** A venue corrected the prices of 300 fills of 10 in a burst. Three or four Trade Corrects had LastQty 20, and those orders stayed wrong. The books were right.

**Cause.** A correction comes as two or three reports, and the first ones changed the ticket without storing it. An ended order's ticket is only borrowed from the annals.
If a turn ended between the parts it went back unchanged, and the last part was added to the old fill.

**Fix.** The parts wait outside the ticket until the last has come, and are applied together. So do those that a successor reads in the records.

**Test.** `FixRequests.ACorrectionOfAnEndedOrderIsWholeThoughItsPartsComeApart` and `SoIsOneThatTheRecordsHaveOnlyBegun`.

**Cost.** None.
