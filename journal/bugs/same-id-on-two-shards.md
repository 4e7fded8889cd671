# One id on two shards wedged a shard, and hid a deposit

**Found by.** An outside test.

**How it showed.** A deposit and `open-day` had the same `--id`. The deposit's shard never got the new day, refused
every later one, and `up` failed. Of two deposits with one id, `actions` listed one.

**Cause.** Shard 0 can't know the ids of other shards' own commands, yet the copier and `actions` went by id alone.

**Fix.** Commands for one account and for all are told apart. A shard takes a copy whatever its own commands' ids. If it
rejects one, the copier first gives it what earlier releases passed over.

**Test.** `Decisions.AnIdThatOneShardHasUsedHidesNothingAndMeansOneThing` and
`Decisions.AShardThatWasPassedOverForItsOwnIdIsCaughtUp`.

**The second command still took effect.** Now a tool that is given an id first asks the other shards whether they have it. `Decisions.OneIdIsNotTakenForAccountsOnTwoShards` shows that.

**Cost.** A silent shard delays such a command by up to a second, and then passes for not having the id. So do two commands at the same moment, and a kill asks nobody. To close that, one shard
would have to decide every id, and its outage would stop the deposits of all.
