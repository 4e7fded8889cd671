# A correction overtook an earlier one that was about to be booked

**Found by** game 428,079 of the seeded venue.

**How it showed.** A fill of 5 was corrected to 4 and then to 1. After a takeover the client heard 1, 4 and 1, and the day's value had 3 lots too many. The position was right.

**Cause.** The first correction was held until its trade came, and was to be tried again at the next tick. The second came before that.

**Fix.** Before a bust or correction is booked, the held ones of its trade are tried.

**Test.** `ModelVenue.CorrectionsThatWaitedForTheirTradeAreBookedInTheirOrder`.

**Cost.** None.
