# A disk that was mounted late had its packs overwritten

**Found by:** an outside test.

**How it showed:** An archiver started on the empty mount point, and then wrote onto the disk that was mounted
over it.

**Cause:** It listed and locked one folder, but opened files by their paths.

**Fix:** Before and after each job, the path must lead to the locked folder. If not, the job fails and the
node exits, so systemd starts it on the right disk.

**Test:** `RealDisk.NothingIsWrittenIntoAFolderThatHasTakenItsPlace`.

**Cost:** Four stat calls for each disk job, on the disk's thread; not measured.
