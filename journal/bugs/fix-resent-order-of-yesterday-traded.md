# A resent order of yesterday traded

**Found by** reading the code against FIX 4.4 and QuickFIX's source.

**How it showed.** An engine stored a market order while it was logged out, and resent it 16 hours later to fill the gap. It traded. A Logon that reset the numbers, but was not itself number 1, was even asked for all of its earlier messages.

**Cause.** Only SendingTime was held to 120 s, and only as a message arrived. A resend has a fresh one.

**Fix.** An order's or replacement's age is judged just before its check, from the earliest time that it gives for its sending: SendingTime, OrigSendingTime and, with PossResend, TransactTime. That also covers one that has waited in the gateway behind a gap. After a Logon that resets, the numbers go on from its own. Refusing any but 1 was tried, and would shut out engines that work today.

TransactTime does not count without PossResend, as routers copy a parent's time into its children. Cancels count at any age.

**Test.** `FixSession.AnOrderOrReplacementThatWasFirstSentLongAgoIsRejectedButNoCancelIs`, `FixSession.SoIsOneThatHasWaitedAsLongBehindAGap`, `FixSession.ALogonThatResetsIsNeverAskedForEarlierMessages`.

**Cost.** An order that is still wanted after 120 s must be sent again, under a new ClOrdID.
