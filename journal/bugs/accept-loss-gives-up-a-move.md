# `accept-loss` can give up a move

**Open.** Found by reading, and not by a run: the seeds that lose two keepers move no accounts.

If the entries that `accept-loss` gives up have a release or an adoption, the two shards, the exchanges and the gateways no longer agree on who has those accounts.
An exchange would send their fills to a shard that can't book them.

A shard that finds an exchange's mark of a move that its books lack stops the firm, and says to restore a backup (`AnExchangesSwitchThatNoShardKnowsOfStopsTheFirm`).
Nothing repairs it. If the receiver has lost the adoption after the giver dropped the parcel, those accounts' books are only in the giver's journal.
