# The future IM1000 went to the venue as the root I, of June 1000

**Found by** an outside test.

**How it showed.** An order in IM1000 had the Symbol `I` and the MaturityMonthYear `100006`.

**Cause.** Only a year of two digits had to be near the business date.

**Fix.** Every year must be, as the manual says.

**Test.** `Translate.AFutureGoesAndComesByItsRootAndMonth`.

**Cost.** A future that is more than ten years away goes under its whole symbol.
