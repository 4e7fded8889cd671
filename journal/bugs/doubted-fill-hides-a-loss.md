# A doubted gain on one fill hid a real loss on another

**Found by** an outside review.

**How it showed** With two fills that no run had seen, a bad print in one cancelled a fall in the other.

**Cause** The books keep only the sum of the fills' costs. So no more was withheld than all of them had gained together, in case the lots were bought
after the jump.

**Fix** A leader notes which instruments have traded far from their believed price. In any other, all that the fills have gained by a lone jump is
withheld. Once a far price has traded, it is no mere print, and the old bound holds.

**Test** `tests/simulation/doubted_fills_test.cpp`.

**Cost** Not measured.
