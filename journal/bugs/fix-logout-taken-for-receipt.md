# A FIX client that logged out and then reset lost a Trade

**Found by** a review.

**How it showed.** A Trade was lost with a connection. The client logged on, saw the gap, logged out, and logged on with ResetSeqNumFlag. The Trade never came.

**Cause.** A Logout with no ResendRequest before it was taken for proof that the client had seen no gap.

**Fix.** A Logout proves no more than any other message: only once the client has had the Logon for 2 s.

**Test.** `FixMissed.AClientThatMeetsAGapWithALogoutAndAResetGetsItsTrade`.

**Cost.** After a break, a session of under 2 s and a reset, the last reports before the break may come twice, with PossResend.
