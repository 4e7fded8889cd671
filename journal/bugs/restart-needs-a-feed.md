# `restart` could not move a leader while the feed was off

**Found by** an outside test.

**How it showed.** At night it ended with "no standby is ready to take shard 0", at every try.

**Cause.** A standby took an offer only with fresh prices, so that an outage of the feed moves no leader by itself.

**Fix.** If the leader has no fresh prices either, `restart` says so in its offer. Ledgers never do.

**Test.** `Commands.ALeaderIsRestartedWhileTheFeedIsOff`.

**Cost.** None.
