# A blind spot could end before its gateway had caught up

**Found** on paper. A scripted run then approved over the true limit for as long as the second gateway stayed cut off.

**Cause.** The word may go out up to the settled place because a late gateway has a blind spot. That spot ended once the gateway had reported to within `price_grace` of the present, which may be short of that place.
The account then opened again. If the gateway stalled again just as another was cut off, nobody allowed for the moves between the two places.

**Fix.** The settled place never goes back, and a spot lasts until its gateway has reported that far.

**Test.** `BriefReturn.EndsNoBlindSpotThatTheWordRestsOn`, and the planted `spot_ends_too_soon`. With the bug, 100 of 300 timings within 15 ms of the fall broke the promise.
