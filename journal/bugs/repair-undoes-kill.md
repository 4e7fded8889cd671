# A stopgap was undone by an older revive, and killed again on a repeat

**Found by.** An outside test.

**How it showed.** A kill stopped the other shards while shard 0 was down, and the console then copied an older revive
over it. A kill that was repeated during a stall stopped two shards after its revive.

**Cause.** A stopgap was an ordinary kill under another id.

**Fix.** It is marked. A shard that has the real kill takes it as a repeat. Until the real one follows, only a revive
whose sender had seen the stopgap ends it.

**Test.** `WithoutShardZero.AKillNeedsNoMoreThanItStopsAndTakesEffectOnce` and
`Commanding.ARevivalEndsAStopgapOnlyIfItsSenderHadSeenIt`.

**Cost.** A revive first looks at every shard, for up to 250 ms at each that is down.
