# A held correction was booked after its trade's bust

**Found by** game 438,216 of the seeded venue with gaps.

**How it showed.** A fill of 8 was corrected to 2, then to 1, and then busted. The order session lost the first correction, and the drop copy the second. The books ended with 2 lots for 0, and nothing held.

**Cause.** The drop copy's first correction was held, as it might be older than the one that stood. The bust was booked, as its time was later. Nothing stood in the first one's way any more.

**Fix.** Once a bust or correction is booked, those that the drop copy told before it are overruled.

**Test.** `ModelVenue.AHeldCorrectionIsNotBookedAfterItsTradesBust`.

**Cost.** None.
