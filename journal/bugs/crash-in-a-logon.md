# A crash in the middle of the drop copy's Logon leaves a gap

**Found by** `VenueTest.AnOldOrEmptyDiskLosesNothing`, once, on starved cores. It is still open.

**How it shows.** An adapter is killed a few milliseconds after its start. The next one holds a gap of two messages, and stops every account until the venue lists its trades or an operator dismisses that.

**Cause.** The venue had answered the first Logon with its own and a ResendRequest. Neither was saved, and both were then covered by a gap fill.

**Why it stays.** A Logon is saved before it is sent. So the next adapter has the same books and hears the same messages if that Logon never left, and the two were trades that the venue does not resend.

**Test.** `KnownIssueAtALogon.ACrashBeforeItsAnswerLeavesNoGap`, which is expected to fail. The test that found it has a venue with no list, and now checks the books before its second kill, which also waits for the Logon.

**Cost.** A stop that was not needed. No trade is lost.
