# Harmless breaks of the drop copy stopped the firm

**Found by** an outside test of [the stop for a gap](drop-copy-gap.md).

**How it showed.** Every account was stopped though nothing had traded: when the answer to a Logon was lost, after a night in which the
venue refused each Logon with a Logout, after a restart on a weekend, and when a venue reset during an orderly stop or an upgrade.

**Cause.** A call that broke at once was taken to have had no answer. A refusal's number was compared with the 1 that a reset expects.
And the time that the adapter was off was counted from its last connection, and not from its last try.

**Fix.** A broken call explains its answers unless the venue's ResendRequest shows that it was never read. A refusal may follow the last
one. Each try counts. A reset after an orderly stop or an upgrade raises only an alert, unless the venue shows that it has numbered more.

**Test.** `DropCopyGaps.ACallThatBrokeExplainsOneAnswerAndOnlyIfTheVenueReadIt`, `DropCopyGaps.ANightOfRefusalsThatKeepsItsNumbersIsNoLoss`.

**Cost.** An outside trade that such a reset wiped was lost with only that alert. So every reset is a gap again, and [other proofs](../proving-the-drop-copy.md) keep the night free of operators.
