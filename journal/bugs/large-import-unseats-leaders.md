# A very large import can change leaders (open)

**Found by** a review.

**How it showed.** Imports of 25,000 stocks each, on a machine with three to five runnable threads for each core, changed leaders several times. Each was
in force within 4.2 s, and orders were approved afterwards. It was not tried on a quiet machine.

**Cause.** A ledger takes in a whole import in one turn, for each of its shards: about 0.1 s of CPU each, where `leader_timeout` is 0.2 s.

**Fix.** None. An import is all or nothing, so it is one entry. A profile showed no one cost to remove. A sixth is the copy of all added names on which a
command is tried, and the rest is spread over the leader's tables of underlyings. Import fewer at a time, or on a closed day.

**Test.** `ManyStocks.AreImportedInShortTurns`, which is expected to fail.

**Cost.** None.
