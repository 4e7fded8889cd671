# An archive folder kept a hole, and exports missed new names

**Found by:** an outside test.

**How it showed:** After one run with a pack away, later runs never added its records, and said nothing. An
account that was imported during a run was written as `#1`.

**Cause:** A file's name gave only its last entry. Names were learnt once, before the records were read.

**Fix:** A file holds an unbroken run of entries, and one that follows a gap names its first too, so each run
asks for the gaps again. Names are refreshed after each batch is read.

**Test:** `Floor.AnArchiveFolderGetsWhatWasOutOfReachAndNamesNewAccounts`.

**Cost:** A new form of file name. A hole that an earlier release left is not known: archive into a new
folder.
