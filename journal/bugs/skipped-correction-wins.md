# A correction that the drop copy had skipped replaced a later one

**Found by** the seeded venue with gaps.

**How it showed.** A fill of 8 was corrected to 3 in a gap of the drop copy, and then to 1. The order session lagged, and brought the first correction last. The books had 3, and the venue's list matched every report.

**Cause.** [The order of a trade's corrections](older-correction-wins.md) allowed for the order session skipping one, but not for the drop copy.

**Fix.** The books note which corrections only the drop copy has told. One from the order session with an earlier time is overruled. In a tie it is booked, and the later one is booked again when that session reaches it.

**Test.** `Unread.ACorrectionThatTheDropCopySkippedDoesNotReplaceALaterOne`, and the games.

**Cost.** In a tie, the client hears of the later correction twice, with the earlier in between.
