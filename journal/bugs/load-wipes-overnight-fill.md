# A load wiped out a fill that came after its statement

**Found by.** An outside test.

**How it showed.** A good-till-cancelled order for 1,000 shares filled after the close. The load took the position back
to 0, and the room was spent again.

**Cause.** A load sets positions to the files', and nothing told it what had come since they were cut.

**Fix.** The books sum each account's fills and transfers from `close-day` to `open-day`. A load that differs in such a
position, or undoes such a transfer, names it and needs `--confirm`. Files that have the fill load as before.

**Test.** `Night.FilesThatLackWhatCameAfterTheCloseNeedConfirming`.

**Cost.** A field in checkpoints of version 3. A checkpoint of version 2 has no such sums for the night in which it was
written.
