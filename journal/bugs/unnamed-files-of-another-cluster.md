# Another cluster's files from an earlier release were taken for ours

**Found by:** a review.

**How it showed:** A keeper's folder, a pack or a checkpoint that names no cluster was used by whichever cluster had it.

**Cause:** Only the id was checked, and earlier releases wrote none.

**Fix:** A shard's epochs have 32 random bits, and the keepers keep them for good. A keeper ignores a peer whose shard
journals begin with another epoch, and serves nothing from an unnamed folder, nor names it, until both peers agree. An
archiver passes over an unnamed pack whose shards' epochs the keepers don't know. A data folder that this release
founded takes no unnamed keeper's folder or checkpoint at all.

**Test:** `Unnamed.*`, `Archiving.PacksThatNameNoClusterAreServedOnlyIfTheKeepersKnowTheirEpochs` and
`Founding.WhatAnEarlierReleaseStoredIsExpectedOnlyInItsDataFolderAndIsNotClaimedUnseen`.

**Checkpoints,** later: an old one has an index but no epoch, and a gateway that it names need not have a journal, so there is nothing
to compare. It is no longer used. The books are replayed, once, and the file stays until that has succeeded. Where packs have been moved away
the ledger alerts, and an operator can vouch for the file by renaming it (`Unnamed.AnUpgradedClusterIgnoresAStrangersOldCheckpoint`).

**Exchanges and FIX gateways,** later: they were thought to have nothing to compare. But an exchange's logins and a session's orders name incarnations, which have 46
random bits. One may lack a journal, but not all. Such a folder's first start waits for the keepers' list (`Adapters` in `tests/upgrade`). Fill numbers would not do, as
two clusters may have as many. Nor would the leaders' epochs in an exchange's books, which were tried: they are only counts.

**Can't be told apart:** a folder that names no incarnation, and so has no order, and a keeper's that holds no shard.

**Cost:** A key in `founding.toml`. An archiver with old packs starts only once the keepers answer. A keeper's old
folder that is moved to a new machine before its first start needs its `cluster-id` written by hand.
