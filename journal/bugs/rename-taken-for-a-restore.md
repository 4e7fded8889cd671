# A rename beside a relay's restart stopped a firm's own feed

**Found by** an outside test.

**How it showed.** A relay or a gateway started within 100 ms of `headroom rename`, while the source still used the old symbol. Both feeds logged a restore and stopped serving,
so every order of the firm got `prices_stale`.

**Cause.** A new follower makes the feed read the instruments afresh. If that reading saw the rename before the feed's usual one did, a priced symbol no longer led to its id, which was taken for a restore.

**Fix.** A place that has been relabelled since the feed's last reading has not moved. Both readings now treat it alike.

**Test.** `Published.ARenameThatIsFirstSeenAfreshIsNoRestore`.

**Cost.** None.
