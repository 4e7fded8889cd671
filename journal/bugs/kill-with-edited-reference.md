# A kill needed more than it stops

**Found by.** An outside test.

**How it showed.** With an edited reference file, `kill firm` stopped only shard 0. With 216,000 imports the other
shards traded on for seconds. An imported account couldn't be killed while shard 0 was down, nor a gateway that was
added after the console started.

**Cause.** Each look at shard 0 also fetched all imports, and names came only from there and from the files as first
read.

**Fix.** Copying asks for commands alone. A stop reads no reference files unless they spare it a question. Any shard
gives an account's id, and a gateway that holds a lease is known.

**Test.** `Decisions.AKillNeedsNoReferenceFilesAndFindsAnAddedGateway` and
`WithoutShardZero.AKillNeedsNoMoreThanItStopsAndTakesEffectOnce`.

**Cost.** None known.
