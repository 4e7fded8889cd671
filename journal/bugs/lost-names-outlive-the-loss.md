# Names of the lost history outlived `accept-loss`

**Found by** an outside test.

**How it showed.** Two accounts were imported again in another order, and the adapter sent one's order as the other's. A firm's feed swapped two prices. The console listed lost commands as done.

**Cause.** Each asks only for what is beyond the counts that it has.

**Fix.** The console and the feed forget all once a shard has lacked the last command that they know for a second. For an adapter that is ahead, the command kills the firm and fails.

Making the adapter forget too would not do. Its orders, and the fills that it sends again, have the lost ids, and would go to whoever is imported next.

So the ledger must come back to the adapter's names. While the firm is killed for a loss, the tools ask each adapter. They refuse an import that would give one of
its ids to another name, and a revive until a digest of all names and contracts is the same.

**Test.** `History.AShardWithFewerCommandsOrOthersHasGoneBack`, `LostNames.*`. The commands' refusals have been tried only by hand.

**Cost.** Such a revive needs every adapter running. The tools look for that kill among the last 1,024 commands. A simulated exchange has no names, so a fill that it
sends again for a lost account goes to the next that is imported.
