# An ended gateway's rows were archived again once all its files were moved

**Found by** a review.

**How it showed.** Each approval of that life had two rows.

**Cause.** Only the names of the files that were left said how far a journal had been copied.

**Fix.** A hidden file lists every name that the folder has had, and stands in for a journal with no file left. It is a table with no rows, followed by a frame that
zstd skips, so programs that read every file see no difference.

A file beside the folder would outlive it, and then hide records from a new folder of that name.

**Test.** `ArchiveFolders.RememberAJournalWhoseFilesAreAllMovedAway`.

**Cost.** A journal's only file is not written again if it is deleted by mistake. A new folder gets everything.
