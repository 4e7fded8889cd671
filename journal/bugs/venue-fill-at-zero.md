# A fill at a price of 0 made money

**Found by** an outside test.

**How it showed.** 1,000 shares at 100 were booked for nothing.

**Cause.** A zero, which venues use for a price not yet known, was taken at its word.

**Fix.** Such a fill or correction is held, unless it is of a derivative that is a spread's leg or was bid at 0. Only a
future may be below 0.

**Test.** `Matrices.APriceOfZeroIsHeld`.

**Cost.** A future that really trades at 0 needs an operator.
