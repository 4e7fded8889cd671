# Options were exercised at a stale price

**Found by** an outside test.

**How it showed.** A stock's last price was 500.06, after 499.97. The 500 call lapsed.

**Cause.** Relays held small moves back, and the expiry took whatever price the ledger had at `open-day`.

**Fix.** Relays pass on every change. The ledger notes the prices at `close-day`, and without a load those decide, whatever the feed does in the
night.

**Test.** `Prices.AnyMoveGoesAtOnceAndTheNextWithinATick`, `Days.OptionsExpireAtTheCloseWhateverTheFeedDoesInTheNight`.

**Cost.** More ticks travel; see [price traffic](../price-traffic.md).
