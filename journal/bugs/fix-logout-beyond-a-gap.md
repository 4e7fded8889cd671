# A Logout hid a lost cancel

**Found by** reading the code against FIX 4.4.

**How it showed.** A client's cancel was lost, and its Logout came with too high a number. That was answered at once. The client reset at its next Logon, and never learned that its order still rested.

**Cause.** A Logout was acted on whatever its number, as QuickFIX does.

**Fix.** The gateway asks for the gap, and answers once that is filled. After 2 s it answers anyway, with a Text that names the first missing number.

**Test.** `FixSession.ALogoutBeyondAGapWaitsForTheCancelInThatGap`, `FixSession.ALogoutBeyondAGapDoesNotSkipWhatIsMissing`.

**Cost.** Such a Logout, and its cancel on disconnect, can take 2 s. QuickFIX's acceptance scripts were not played again. Any that logs out with too high a number now gets a ResendRequest first.
