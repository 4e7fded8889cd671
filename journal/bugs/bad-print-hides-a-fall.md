# A bad print in one holding hid a real loss in another

**Found by** an outside test.

**How it showed** One holding printed double, and another really fell 10%. With 4,800 of true room, a charge of 30,000 passed, for as long as the
print stood.

**Cause** A valuation netted the moves of all the run's holdings, and so did the bound that calls for one.

**Fix** A doubted gain nets only within its own underlying, or if three names or more, and half of all, have gone a scan range the same way. Fills
that open a position are held at the margin of the price before the jump.

**Test** `tests/simulation/hidden_fall_test.cpp`.

**Cost** After a real jump in a few names only, a hedge across them nets once `gain_wait` is over or an operator confirms it. Speed: not measured.
