# The stream left out records with no error, or repeated them

**Found by** an outside test.

**How it showed.** With both archivers down, it gave fills and fresh cursors, but none of a gateway's approvals. The first cursor of `--from now` was
taken after a restore, and skipped fills. A machine that came back after five lives elsewhere repeated 20 approvals.

**Cause.** Any journal's progress counted as health. A place that had read nothing had no witness. A cursor forgets a life after three more.

**Fix.** Each reader times its own stall. `now` waits for a witness of each shard, and a witness is an entry's epoch, which an idle entry has too. When a
ring brings records of a life that the cursor lacks, the reader works that life's place out again from the journals. Keeping every life would make cursors
grow for ever, and having the gateway leave out what is saved would miss what an exchange has listed.

**Test.** `Streaming.OneJournalThatCannotBeReadShowsThoughOthersGoOn`, `ACursorFromNowHasAWitnessOfEachShard` and `AnOldMachinesRingRepeatsNothing`.

**Cost.** A stream fails where it ran on. A ring that comes back after `keep_days` may still repeat its answers.
