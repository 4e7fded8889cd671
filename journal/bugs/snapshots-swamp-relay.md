# A relay of a very large firm did nothing but repeat snapshots

**Found by** an outside test, once, on a busy machine.

**How it showed.** With 710,000 stocks, `up` gave up on `prices:0`, which never answered. On two cores the relay took a whole one and 400 MB, and
closed its subscribers' connections as too far behind.

**Cause.** A follower asks every 25 ms until its snapshot has come, and each ping got a new one of 5.7 MB. Once they took longer than that to
deliver, the pings that had queued made each turn longer than the last. Small firms' snapshots are too small for this.

**Fix.** A publisher repeats an answer to one follower only after 25 ms for each 256 KiB of it. Pings in between get what has changed since.

**Test.** `Prices.ALargeSnapshotIsRepeatedOnlyOnceItHasHadTimeToArrive`.

**Cost.** From about 65,000 names on, a snapshot that is lost is made up for later: after 0.5 s with 710,000.
