# Two feeds in sites 20 ms apart took turns for ever

**Found by** `bench` with two feeds and `testing.site_delay = "10ms"`, the way from New York to Chicago.

**How it showed.** The lead changed 30 times a second, and 40% of valid orders were refused as `price_move`, in a calm market. From 22 ms both feeds led, each for its own relay, and nobody compared their prices.

**Cause.** A relay allowed a feed only 10 ms for its distance, so that it would leave one that had always been far. Beyond that each relay wanted the feed in its own site, and near the border the other's claim drew it back.
The waits of a takeover did not grow with distance either. From 6 ms a feed sometimes took over before the far relay had stopped, and a relay that woke from a stall heard the near feed first, and turned.

**Fix.** Distance is no reason for a relay to turn. It tells the standby if that is the nearer, and a standby that all relays find nearer claims them. The waits are longer, and a relay counts its round trip after a stall.
Of 60 simulated stalls of a feed at 20 ms, 42 broke the line of prices before, and none does now. Of 60 stalls of a relay, 35 did.
The bench's run now keeps one leader, and denied 6,231 per million where it had denied about 400,000. It has three gateways at 6,000 orders/s.

**Test.** `SteadyPrices.*`.

**Left.** Beyond about 10 ms between sites, the way round a stalled feed is longer than `blind_max` for the far gateways: their prices got 64 ms old at 20 ms.
