# A very large import can change leaders (open)

**Found by** a review.

**How it showed.** Six imports of 25,000 stocks each, on a machine with about five runnable threads for each core,
changed leaders several times. Each was in force within 4.2 s, and orders were approved afterwards. It was not tried on
a quiet machine.

**Cause.** Most likely, the turn in which a ledger takes in a whole import, for each of its shards, outlasts
`leader_timeout`. The first cost one node 0.4 s of CPU in all. With a timeout of 3 s, each took about a second.

**Fix.** None. An import is all or nothing, so it is one entry. Import fewer at a time, or on a closed day.

**Test.** None: a simulated turn takes no time, and a real one's length depends on the machine.

**Cost.** None.
