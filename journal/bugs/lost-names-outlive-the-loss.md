# Names of the lost history outlived `accept-loss`

**Found by** an outside test.

**How it showed.** Two accounts were imported again in another order, and the adapter sent one's order as the other's. A firm's feed swapped two prices. The console listed lost commands as done.

**Cause.** Each asks only for what is beyond the counts that it has.

**Fix.** The console and the feed forget all once a shard has had fewer commands than they know for a second. For an adapter that is ahead, the command kills the firm and fails.

Making the adapter forget too would not do. Its orders, and the fills that it sends again, have the lost ids, and would go to whoever is imported next.

**Test.** Only the outside tests' scripts, as `operate::Session` needs real processes.

**Cost.** An operator who revives the firm without repeating the imports in order still gets the wrong names. A console that is cut off until as many commands have been given again needs a restart.
