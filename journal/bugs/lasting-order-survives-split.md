# Orders lived through a split, as silence was taken for rest

**Found by.** An outside test.

**How it showed.** A large account's bid, or one whose gateway had just died, stayed at its old price and bought new
shares at twice the market. Loads passed while an adapter lacked fills.

**Cause.** The exchanges were asked only if a shard saw something open. Shards hear of small orders late, and can't tell
them from rounding in a large account.

**Fix.** Every exchange is always asked, once the close is in force and either each gateway has no open order or the
last approval has expired.

**Test.** `Decisions.ASplitEndsTheLastingOrderOfAVeryLargeAccount`.

**Cost.** Half a lease term, if orders rest or a gateway is down. It was one and a half with resting orders.
