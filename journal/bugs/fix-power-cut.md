# A power cut made a FIX gateway forget what it had done

**Found by** an outside test.

**How it showed.** After a power cut a repeated ClOrdID traded twice, a Trade was told twice under a new ExecID, and a
live order could not be cancelled.

**Cause.** The session's file was written through a mapping, and synced only at start and stop.

**Fix.** Another thread writes and syncs the records in batches, each of which counts whole or not at all. An order is
checked, and a message sent, only once its batch is synced. A request about an order that still waits is held back, so
that none overtakes another. The mapping went too: a write to a page that is being synced can wait for the disk, on the
check's thread. A cancel waits for no sync, as a repeat of it is harmless.

**Test.** `FixDisk.NoOrderIsCheckedAndNothingIsToldBeforeItIsSynced`, and the other tests of
`tests/frontend/fix_disk_test.cpp`.

**Cost.** A FIX answer takes two syncs of the gateway's disk, and so no longer comes within 50 us. The other ways in
don't wait. The file's format 3 has batches.
