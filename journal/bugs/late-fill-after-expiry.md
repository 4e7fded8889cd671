# A late fill left a position in an expired or delisted instrument

**Found by** an outside test.

**How it showed.** A fill that came after its option's expiry left a position in that option, which an operator had to mend with `correct`.

**Cause.** An expiry or a delisting settled only what was held at that moment.

**Fix.** The books keep each retired instrument's final price, and the leader settles a late fill at it. If the stock has split since, or the
instrument has given its place back, the fill is held and its account is stopped.

**Test.** `Places.AFillThatComesAfterItsExpiryIsExercisedLikeTheOthers`, `Places.AFillThatComesAfterADelistingIsPaidOut`,
`Places.AFillInAnOptionThatExpiredBeforeASplitIsHeld`.

**Cost.** A held fill stops its account until an operator books it and gives `revive`.
