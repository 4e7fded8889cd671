# A weekly future's outside trade was booked as the monthly one

**Found by** a review.

**How it showed.** An outside trade in VX with MaturityMonthYear `202703w2` was added to the position in VXH27.

**Cause.** Only the first six characters of a future's maturity were read.

**Fix.** The week is part of the maturity, so the trade fits no instrument and is held. A maturity with a day still means its month's contract: venues write monthly ones
so too, and the instruments file has no day to compare it with.

**Test.** `Matrices.AWeeklyFutureIsNotBookedAsItsMonths`.

**Cost.** An operator has to settle such a trade.
