# A shard that lacked a move traded on its old books

**Found by.** An outside test.

**How it showed.** `move-position` reached one shard of two. Both accounts then spent the same 90,000 of equity.

**Cause.** Gateways take no lease from a shard whose edition is behind, but a change of books alone made no edition.

**Fix.** It makes one, without the wait for open orders to be charged anew. Records of version 2 keep their numbering.
Plans first bring the shards that they read up to date, and two exercises of the same lots can't both pass.

**Test.** `Decisions.AShardThatLacksAMoveApprovesNothingOnItsOldBooks`.

**Cost.** After a correction, move, exercise or `close-account`, the other shards' accounts are refused until it is
copied, which is a round trip. Not measured.
