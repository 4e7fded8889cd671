# A renamed stock stayed at its last price

**Found by** a review.

**How it showed** After `rename`, a feed that went on with the old symbol had each price refused as `unknown_symbol`. The stock traded on at its last.

**Cause** The library knew only the present symbols, and a name that has had a price is never missed.

**Fix** It takes a former symbol until the source first uses the new one, after which the old may be another company's. A feed that restarts must
use the new one, and nothing trades until it does.

**Test** `Published.AFormerSymbolStandsUntilTheSourceUsesTheNewOne`.

**Cost** None.
