# A reset threw away Trades that had never reached the client

**Found by** an outside test.

**How it showed.** A gateway was stopped while orders filled. Its client, which resets at each Logon, lost up to 58 Trades, and believed that those orders rested.

**Cause.** A message counted as told if the session was active when it was made. It could still be waiting for its sync, in the server's buffer or in the kernel.

**Fix.** It is *unconfirmed* until the client's machine has acknowledged its bytes, which the server asks the kernel each tick and before it closes. After a
Logout, and at a stop, it waits up to 0.1 s for that. A later Logon that shows no gap confirms it too, so that no reset on another day repeats it.
A TestRequest after each report would prove more, but clients would have to answer thousands a second.

**Test.** `FixMissed.NorOne*`, `FixMissed.AReset*`, `FixMissed.ButSilenceShowsNothingOfATradeThatNeverLeft` and `Receipts.*`.

**Cost.** After a crash or a break, a client that resets may get its last messages twice, with PossResend and the same ExecID. The session's file has version 4, and
26 bytes more for each message. A busy session syncs up to 100 times a second more.
