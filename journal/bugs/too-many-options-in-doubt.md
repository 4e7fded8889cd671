# A writer of over 8,192 doubted options had their margin freed

**Found by** a review.

**How it showed.** A print of 111 for 100 freed the margin of 8,300 far puts. A run made that room.

**Cause.** To price so many options again in every scenario would stall the leader, so only their values counted. Those hardly moved, and so nothing put the run off.

**Fix.** Such an account is not run until the doubt is over. A bound by units alone was considered, and would stop every large market maker in a 5% shock.

**Test.** `SmallPrint.FreesNoMarginOfAWriterOfTooManyOptionsToPrice`.

**Cost.** Its gains wait for up to `gain_wait`. An account that has no run, or is in deficit, is still run at the print.
