# A restore left later orders live, with only an alert

**Found by** an outside test.

**How it showed.** After a restore and a reset, at a venue that lists no open orders, two orders were live on the room for one.

**Cause.** The adapter could not tell a restore from an ordinary start with a reset, and so could not afford to stop anything.

**Fix.** It never sends a number that is not saved as used, and its drop copy always tries the old numbers first. So a Logout that calls them too low proves that the books are a backup's. With a reset and no whole list, every account is then stopped until the list comes or an operator dismisses the report.

A venue that has begun its numbers again since the backup refuses nothing. So each start also writes a file that holds its own inode and time of birth, which no copy keeps. Books whose last Logon is older than the finding of such a copy are a backup's too.

**Still open** for such a venue if the disks are rolled back below the file system, or the backup is an earlier release's. Nothing then differs from an ordinary night. The later orders can't be asked for by name, as their letters were drawn after the backup.

**Test.** `AfterAReset.*`, `RefusedLogon.*`, `RestoreMark.*`.

**Cost.** A venue with no open order may answer with silence, so such a restore needs one more dismissal. So does a move of the folder that meets a reset.
