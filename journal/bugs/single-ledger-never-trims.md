# A lone ledger's journal was never trimmed

**Found by:** an outside test.

**How it showed:** With `ledgers = 1` the keepers filled for ever, and each start replayed the whole history.

**Cause:** Only standbys take checkpoints, and the keepers drop nothing beyond one. A leader's own books hold
unsaved entries, and can't stand still for a draft.

**Fix:** A leader with no standby follows its own journal into a second set of books, and drafts from those as
a standby would.

**Test:** `Archiving.ALoneLedgersJournalIsTrimmedAndItsBooksComeBackWithoutTheArchive`.

**Cost:** Only with one ledger and an archiver: twice the memory for books, and each entry is applied twice on
the leader's thread; not measured.
