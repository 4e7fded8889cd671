# An option marked at parity kept its old time value

**Found by** an outside test.

**How it showed.** A cash bid pinned a stock, and the clearer marked a call at its intrinsic value of 10. The load took its cash from that mark, but the model went on
valuing the call at 19. Stated equity of 81,000 became 170,000.

**Cause.** No volatility gives such a price, and the load then kept the old one.

**Fix.** A mark with no time value lowers the volatility until under half a cent of it is left. It goes no lower, since a seller's margin rests on it.
A mark beyond any volatility gives the highest.

**Test.** `Mark.*` in `tests/model`.

**Cost.** None.
