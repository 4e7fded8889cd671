# One failed read wiped a FIX session's file

**Found by** an outside test.

**How it showed.** After one EIO at start, resting orders could not be cancelled, and a used ClOrdID traded again.

**Cause.** A failed read or `stat` was taken for the file's end or its absence, and the file was then rewritten from
what had been read.

**Fix.** Either error stops the start, and the file stays as it is. Damage is told from a torn last batch: the reader
goes on at the next sound record, and the damaged file is kept under another name, with an alert.

**Test.** `FixDisk.AFileThatCannotBeReadIsNotTakenForAnEmptyOne`,
`FixDisk.DamageCostsOnlyTheRecordsThatItHitAndTheFileIsKept`.

**Cost.** A gateway that meets a read error must start again.
