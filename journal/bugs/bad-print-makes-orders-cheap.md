# A low bad print made orders cheap

**Found by** an outside test.

**How it showed** A stock at 100 printed 10. A sale of 60,000 at 100 was charged 72,000 and filled, with a margin of 720,000.

**Cause** Only the ledger doubted prices. The check charged by the latest tick.

**Fix** Each gateway follows which prices and volatilities have lasted, and keeps them in the instrument's line. While one is in doubt, an order is
charged for the larger of the two margins. Charging the distance between the prices too would keep holders from selling in a real crash, and a venue
fills at its own market anyway. Reduce-only orders pay nothing more.

**Test** `tests/simulation/misprinted_charge_test.cpp`.

**Cost** For `gain_wait` after a real fall of two scan ranges, a sale is charged the margin from before it. After a fall by half, an account in
deficit must mark its sales reduce-only for that long. The check does two more comparisons, and reads no more memory; not measured.
