# A client never heard of a fill that was as large as an earlier bust

**Found by** game 470,709 of the seeded venue with gaps.

**How it showed.** An order filled 4, which were busted. An amend gave it a new OrderID, under which it filled 4 again. A reset lost all that, and the drop copy had no ClOrdIDs. The position was right, but the client heard of no second fill.

**Cause.** An ended order learns an OrderID only from a count beyond its fills. That count was first reduced by the lots that only the drop copy had busted.

**Fix.** The venue's own count decides that.

**Test.** `ModelVenue.ANamelessFillAsLargeAsABustReachesItsClient`.

**Cost.** None.
