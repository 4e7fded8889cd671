# A weekly future's outside trade was booked as the monthly one

**Found by** a review.

**How it showed.** An outside trade in VX with MaturityMonthYear `202703w2` or `20270310` was added to the position in VXH27.

**Cause.** Only the first six characters of a future's maturity were read.

**Fix.** With a week, the trade fits no instrument and is held. With a day, it is booked only if that is the future's listed `expiry`. A MaturityDate beside a plain month is
compared with the `expiry` if there is one, and may be three days later. With none, or no business date, the trade is held. A first fix let it pass, as venues add the date to monthly contracts as a matter of course,
and so still booked a weekly future that only its date told apart.
A fill of one of our orders is known by its order, whatever day it names.

**Test.** `Matrices.AWeeklyFutureIsNotBookedAsItsMonths`, `Matrices.AFuturesDayMustBeThatOfItsMonthsContract`, `Matrices.ButAFillOfOurOwnOrderMayNameAnyDay`,
`Matrices.WithNoBusinessDateAFutureHasNoExpiryToCompare`.

**Cost.** An operator has to settle such a trade. If a venue gives a monthly future a day in either field, its outside trades are held unless the future has an `expiry`.
