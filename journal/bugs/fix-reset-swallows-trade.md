# A FIX client missed Trades at its Logon

**Found by** an outside test.

**How it showed.** A sequence reset threw away a Trade that had never been sent. NextExpectedMsgSeqNum was taken and
ignored.

**Cause.** A reset cleared all kept messages, and nothing read tag 789.

**Fix.** The store marks what was made while nobody was logged on, until it is resent. After a reset those follow under
new numbers, with PossResend. Tag 789 starts a resend.

**Test.** The first three tests of `tests/frontend/fix_missed_test.cpp`.

**Cost.** Format 3 of the file has two more kinds of record.
