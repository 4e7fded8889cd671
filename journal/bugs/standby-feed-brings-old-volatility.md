# A standby feed brought back the volatility of its own start

**Found by** an outside test, on real processes.

**How it showed.** Only the leading feed published an option. The cluster restarted, the other feed led, and 50,019 was approved on 22,000.

**Cause.** A feed asked shard 0 for the volatilities once. It also took such a figure for its own after a restore, or once an operator had stated another.

**Fix.** A figure that the source has not given stays marked so. It follows the relays while the feed stands by. It is asked for again before the feed answers a relay that has restarted, or that has had the other feed while out of touch.

**Test.** `Published.AnInheritedVolatilityFollowsTheLedgersAlsoAfterAnOperatorsAndARestore`, `Vouching.ARelayThatHadAnotherFeedMeanwhileWaitsForTheLedgersVolatilities`.

**Cost.** A standby that was paused or cut off for over 250 ms can lead only once shard 0 has answered it. An operator's volatility ends no discount that an earlier feed saw: the option must be quoted again.
