# Rates and duplicates counted the wrong orders

**Found by** an outside test.

**How it showed.** A rate of 100 passed 196 in a second. Refused orders used up an instrument's rate, and a retry was a
duplicate of itself.

**Cause.** The rate was a bucket of a second's orders that refilled meanwhile, and both rules counted an order at its
first look.

**Fix.** The check lists the approvals of the last second, and counts an order only as it is approved.

**Test.** The first three tests of `tests/gateway/controls_test.cpp`. `Rates.AnInstrumentsIsShared...` expected 15
orders in half a second under a rate of 10, and now expects 10.

**Cost.** 16 bytes for each of `ring_records`.
