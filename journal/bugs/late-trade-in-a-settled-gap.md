# A late trade was dropped if its time lay in an earlier gap

**Found by** a review.

**How it showed.** A gap was left to an operator, who booked what the venue had. A trade of that time was reported later, and lost in a second gap. The venue listed it, but the books never had it, and nothing was held.

**Cause.** Listed trades from within a settled gap were passed over, so that none that was booked by hand would be held again.

**Fix.** The adapter never hears what `correct` books, and so can't tell the two apart. It holds both, and says that the trade may be booked already.

**Test.** `Inquiry.TheTradesOfAGapThatWasLeftToAnOperatorAreMarkedAsSuch`, and the games with gaps.

**Cost.** If a venue fails to list one gap and lists a later one before the next load, the accounts that traded in the first are stopped until one more dismissal. Earlier releases kept no record of their gaps, so each such trade from before the upgrade has the note.
