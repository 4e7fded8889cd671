# A break swallowed acknowledgements and Rejects for good

**Found by** an outside test.

**How it showed.** A resumed binary connection never learned that its approval was saved. A FIX client's malformed cancel had no answer after the resend.

**Cause.** Each acknowledgement was sent once, and no session message was kept.

**Fix.** The saved serial follows each Welcome and each repeated approval. A Reject is kept and resent, but not after a reset, when its RefSeqNum would be another's.

**Test.** `Conversations.AResumedConnectionIsToldWhatIsSaved`, `FixRequests.ARejectIsResent`.

**Cost.** None.
