# A dismissal was in no record, and a refused one took effect

**Found by** an outside test.

**How it showed.** `actions` lacked `venue dismiss` and `venue end`. With the keepers stalled the console answered 400, and the report was dismissed afterwards.

**Cause.** The command talked only to the adapter, and took silence for a refusal.

**Fix.** It saves a note in shard 0, and silence is an unknown outcome.

**Test.** `VenueTest.AGapThatNothingExplainsStopsEveryAccountUntilItIsDismissed` reads the note.

**Cost.** While shard 0 is down the command still works, and says that it has no record.
