# An option had no time value on its last day

**Found by** an outside test.

**How it showed.** A call at the money trades near 0.60 on its last morning. A short could not buy it back at that price under the default collar.

**Cause.** With `expiry_days` at 0, the model gave only the intrinsic value, whatever the volatility.

**Fix.** An option has half a day left until it is retired.

**Test.** `Published.AnOptionHasTimeValueOnItsLastDay`.

**Cost.** Its value, margin and charges rise accordingly. A firm's own model is told an `expiry_days` of 0.5.
