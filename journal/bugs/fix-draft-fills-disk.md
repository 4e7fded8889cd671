# A failed start left a FIX session's draft on the disk

**Found by** a test that fails each file operation of the store in turn.

**How it showed.** When the compaction at a start failed, as on a full disk, `CLIENT.fix.new` stayed and took what room there was. No order was forgotten and no Trade lost,
whichever operation failed.

**Cause.** Nothing removed it before the next attempt.

**Fix.** A log that was never installed removes its draft. A session whose file can't be written now refuses a Logon before that moves its numbers.

**Test.** `FixFailingDisk.*`.

**Cost.** None.
