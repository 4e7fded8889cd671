# A print that came again erased the real fall between

**Found by** an outside test, on real processes.

**How it showed.** A stock went from 100 to a false 130, really to 90 for 4 s, and to 130 again. Then 39,600 was paid out or approved on a true room of -4,000. A print that flickered for 3% of `gain_wait` even became the trusted price, as the oldest that was left.

**Cause.** A step back to any earlier stay ended all that had come since, though that stay was in doubt itself.

**Fix.** Only a stay that was left while nothing was in doubt has that power. Keeping all the rest would stop each holder for a minute after one stray tick during a real move. So a return to a doubted stay still ends what was at least four times briefer than it, and each such excursion uses up that much of its time.

**Test.** `Course.APrintThatComesAgainEndsNoDoubtOfWhatCameBetween`, `APrintThatFlickersIsNotTrustedForHavingComeFirst`, `TwoFiguresThatTakeTurnsBothStayInDoubt` and `StrayPrintsDuringARealMoveAreEachOverAtOnce`.

**Cost.** A print that lasts over a quarter as long as the real move before it stays in doubt for `gain_wait` after it ends, or until a confirmation. A true price that shows four times more briefly than a false one around it is still dropped.
