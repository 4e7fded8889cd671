# A new shard changed its leader at the first prices

**Found by** an outside test, in its set-up.

**How it showed** A ledger reached the relays through proxies, and lost the lead 0.3 s after the feed's first price.

**Cause** It had dialled before the relays listened. The proxies took the connections and said nothing, so it had no link until the handshakes timed
out, after 3 s. A leader that lacks prices which gateways have hands over after one `leader_timeout`, although here nobody could trade yet.

**Fix** Before a shard's first run, a leader that has never had prices waits 4 s more. Once the shard has opened, the rule is as quick as before.

**Test** `StalePrices.ANewShardsLeaderIsGivenTimeToReachTheRelays`.

**Cost** A new cluster whose first leader can't reach the relays at all opens 4 s later.
