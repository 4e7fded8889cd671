# A `controls` command from before an upgrade could not be repeated

**Found by** a review.

**How it showed.** Its id was rejected as another command's, though it was in force.

**Cause.** An id now stands for a digest of the values, which earlier releases did not keep.

**Fix.** The tool takes it for a repeat if the saved command has no digest and set all the values that this one names.
An old `open-day --date`, `load` or `risk-terms` is still rejected, as its head has nothing to compare.

**Test.** `Decisions.ControlsFromAnEarlierReleaseCanBeRepeatedButNotChanged`.

**Cost.** None.
