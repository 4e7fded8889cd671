# A future near zero was nearly free

**Found by** an outside test.

**How it showed** A future listed at 20 fell to a cent. After that night's load, 1,000 lots passed on an equity of 10,000. A spread listed at 0 was
free from the start.

**Cause** Scenarios moved a future by a part of at least half its opening price, and each load replaced that price.

**Fix** At its first new price a contract keeps the floor of its listing, as a power of two in five spare bits, and its options follow it. A listing
at 0 has a floor of 1.

**Test** `FutureFloor` in `tests/days/future_floor_test.cpp`.

**Cost** A future that was listed at far too high a price keeps that floor until it is listed anew. A floor that an earlier load had lost is not
brought back. Stored contracts have zeros in those bits, and open unchanged.
