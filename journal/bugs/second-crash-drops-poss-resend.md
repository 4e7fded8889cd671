# After a second crash, a Trade came again with no PossResend

**Found by** an outside test.

**How it showed.** A FIX gateway was killed while it reported fills, and again just after its next Logon. The client counted 3,032 lots, for 3,000.

**Cause.** A successor flags each message that was owed, but only in memory. Its record of sending one pointed at the first holder's text, so a third holder resent that.

**Fix.** The flagged text is saved with that record.

**Test.** `FixMissed.ATradeThatASuccessorRepeatsKeepsItsFlagThroughAnotherCrash`.

**Cost.** None.
