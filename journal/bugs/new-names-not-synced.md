# A power cut could undo a finished export or snapshot

**Found by:** reading the code against fsync(2), and a trace of system calls. No loss was tried.

**Cause:** The names of new folders, an export's new name and a snapshot's files were never synced. Three pieces of code made folders, and two of them synced.

**Fix:** `disk::create_folder` replaces them, and syncs each parent. An export syncs its folder, and a snapshot its files too.

**Test:** None shows it, as that needs a power cut.
