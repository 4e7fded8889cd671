# The firm was shown as killed while shard 0's accounts traded

**Found by** an outside test.

**How it showed.** A `kill firm` given while shard 0 had no leader exited with 4, and was not repeated. Once shard 0 was back,
`rules` and the console showed the kill as standing.

**Cause.** Only the other shards had it, as a stopgap. Commands were copied only from shard 0, and the tools showed the union of
the shards' kills.

**Fix.** The console gives shard 0 the kill, unless a revive has ended the stopgap. Shard 0 refuses it if a revive comes
meanwhile. Until then `rules` names the shards that have it, the kill counts in `shard_commands_lacking`, and no gateway reads
`killed`.

**Test.** `Decisions.AKillThatOnlyOtherShardsHadIsShownSoAndFinished`,
`History.AStopgapAsksForItsKillUntilShardZeroHasThatOrARevive`.

**Cost.** The console asks every shard a brief question each 2 s.
