# A bad print that lowered the margin made room

**Found by** an outside test.

**How it showed** A stock at 100 printed 10. A holder under a cap of 50,000 went from 2,000 of room to 45,200. A volatility of 0.03 for 0.30 gave a
writer of far calls 93,661.

**Cause** A run was held back only for a doubted gain in equity, and these accounts had next to none.

**Fix** The gain is worked out in every scenario, for each underlying by itself, without the equity above a cap. It is compared with 1% of the equity
or the cap, whichever is less. Names that have moved with most of the market count as one.

**Test** `BadPrint` in `tests/simulation/bad_print_test.cpp`.

**Cost** After a real jump, more accounts go without a run for `gain_wait`: those under a cap, those that open shorts, and those with one name that
gained and another that lost. Their rooms still take in losses. Speed: not measured.
