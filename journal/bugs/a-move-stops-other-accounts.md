# A move stops other accounts of both shards

**Open.** The aim was that no other account waits.

Both shards begin a new term, and a new leader's first updates have only the 128 busiest accounts, among which those that have just come count. The others are refused as `recalled` until they are opened again.
A shard with fewer accounts in use loses nothing. See [the options](../moving-accounts.md#options).
