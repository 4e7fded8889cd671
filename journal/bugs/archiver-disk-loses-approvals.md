# By default, old records had one copy

**Found by:** an outside test.

**How it showed:** Losing the archiver's disk took every approval and fill that the keepers had dropped.

**Cause:** The default was one archiver.

**Fix:** It is two, beside different keepers. Nothing is dropped until both have it.

**Test:** `Founding.ByDefaultTheArchiveHasTwoCopiesBesideDifferentKeepers`, with
`Archiving.OfTwoArchivesEitherMayBeLost`.

**Cost:** Twice the archive's disk, up to one more core, and a second reader on the keepers; not measured.
While either archiver is down, the keepers fill.
