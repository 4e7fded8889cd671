# The archive's folder had two rows for a salvaged answer

**Found by** a review.

**How it showed.** A lost machine's ring came back, and its approvals got rows from their own journal or an exchange's list, and again from the life that found the ring.

**Cause.** `archive` wrote every record of every journal.

**Fix.** An answer of another life gets a row only if its own journal lacks it. An approval also needs the folder to have no row for it yet, which takes reading only the heads of files.

**Test.** `ArchiveFolders.KnowTheApprovalsThatAnExchangeOrALaterLifeHasBrought`.

**Cost.** Files that were moved away can't be asked. If all of an ended gateway's are, its rows are written again: that looks just like a run that was interrupted before it
came to them, and guessing otherwise would lose rows. The stream likewise repeats a ring whose journal has expired.
