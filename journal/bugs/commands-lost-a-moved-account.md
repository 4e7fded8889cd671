# Commands lost track of a moved account

**Found by** following the manual on real processes, just after moves were built.

| Fault | Cause |
| --- | --- |
| `kill account` with a cluster file from before a shard was added stopped nothing, if the account was there. | The urgent path never learned of the shard. |
| With an account's first shard leaderless, `cap` got no answer, and `kill account` exited with 4. | Only that shard was asked where the account had gone. |
| `move-accounts` exited with 1, which says that nothing changed, after it had moved some. | Every failure had that code. |
| `actions` listed no move. | Nothing read the saved reason. |

**Fix** A command learns of added shards, and asks the other shards when the first is silent. A part of a move exits with 4, and `actions` lists moves.

**Test** `tests/upgrade/added_shard_test.py` has the first and the last. The other two were checked only by hand.
