# Replacing both archivers in turn lost the archive

**Found by:** an outside test.

**How it showed:** Each was replaced once `status` and an export were well. After a restart, 0 of 1,000 acknowledged
approvals were left.

**Cause:** A new archiver served what it had copied from memory for a minute before writing it, and `status` called it
up from its first moment, however much it still had to copy.

**Fix:** It writes entries that the keepers have dropped within a second. `status` shows it as not ready, and exits 3,
until all of them are on its disk.

**Test:** `Archiving.BothArchiversMayBeReplacedEachOnceTheOtherSaysThatItIsWhole`.

**Cost:** A field in the archiver's answer. `status` takes 2 s longer for each archiver that is not ready.
