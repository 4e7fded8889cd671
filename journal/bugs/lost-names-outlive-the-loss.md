# Names of the lost history outlived `accept-loss`

**Found by** an outside test.

**How it showed.** Two accounts were imported again in another order, and the adapter sent one's order as the other's. A firm's feed swapped two prices. The console listed lost commands as done.

**Cause.** Each asks only for what is beyond the counts that it has.

**Fix.** The console and the feed forget all once a shard has lacked the last command that they know for a second. For an adapter that is ahead, the command kills the firm and fails.

Making the adapter forget too would not do. Its orders, and the fills that it sends again, have the lost ids, and would go to whoever is imported next.

**Test.** `History.AShardWithFewerCommandsOrOthersHasGoneBack`. The command's refusal has been tried only by hand.

**Cost.** An operator who revives the firm without repeating the imports in order still gets the wrong names.
