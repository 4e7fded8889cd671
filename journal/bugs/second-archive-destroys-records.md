# Two `archive` runs shared a temporary file

**Found by:** an outside test. The power cut, a review.

**How it showed:** With `--delete`, a second run that was interrupted left none of 300,001 approvals. Plain
overlap gave duplicates, and `export` had the same flaw.

**Cause:** Both wrote to one name, with no lock. Nor was a new folder's own name synced before the originals
were deleted.

**Fix:** `archive` locks its folder, syncs each folder that it makes, and removes old drafts. Any table's
draft is locked while it is written, and synced before it gets its name.

**Test:** `Tables.ASecondWriterOfOneFileIsRefusedAndHarmsNothing`,
`ArchiveFolders.HaveOneWriterWhoClearsUpAndKnowsWhatIsLacking`. No test cuts the power.

**Cost:** An export waits for one sync.
