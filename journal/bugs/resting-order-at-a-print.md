# A resting order at a doubted print blocked another

**Found by** a scenario test of [the one rule for doubt](../one-rule-for-doubt.md).

**How it showed.** An account with 15,000 offers 1,000 shares at 100, which needs 12,000. The stock prints 200. A small order in another name was blocked with `no_headroom`, though it fits if the print is false.

**Cause.** A gateway marks open orders at its latest prices, and reports their use. The ledger took that upper bound as proof that the account was full.

**Fix.** The order still holds what it needs at the print. But its gateway reports all that is beyond its need at the best of the span as held without proof, as it does for a token's surplus. It marks the order again when the doubt ends.
Having the ledger ignore all open orders during any jump would have been shorter, but one penny stock would then have ended every account's blocks for a minute.

**Tests.** `OneDoubt.AnOrderThatRestsInAJumpedNameBlocksNoOther` and `AnOrderThatRestsInAJumpedNameCountsOnceTheJumpHasLasted`.
