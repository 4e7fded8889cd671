# A print that came again erased the real fall between

**Found by** an outside test, on real processes.

**How it showed.** A stock went from 100 to a false 130, really to 90 for 4 s, and to 130 again. Then 39,600 was paid out or approved on a true room of -4,000. A print that flickered for 3% of `gain_wait` even became the trusted price, as the oldest that was left.

**Cause.** A step back to any earlier stay ended all that had come since, though that stay was in doubt itself.

**Fix.** Only a stay that was left while nothing was in doubt has that power. Keeping all the rest would stop each holder for a minute after one stray tick during a real move. So a return to a doubted stay still ends what was at least four times briefer than it, or lasted under half a second and at most twice as long. Each such excursion uses up four times its length, so two figures that take turns soon both stay.

A second outside test found that a print which was kept so passed for the price before the doubt, once the trusted one had aged. That made a false daily loss. Among stays that have taken turns, that price is now the one that stood longest. A new leader does not know how long they stood, and goes by their order.

**Test.** `Course.APrintThatHasEndedNeverCountsAsTheFigureThatLasted`, `Course.APrintThatComesAgainEndsNoDoubtOfWhatCameBetween`, `APrintThatFlickersIsNotTrustedForHavingComeFirst`, `TwoFiguresThatTakeTurnsBothStayInDoubt` and `StrayPrintsDuringARealMoveAreEachOverAtOnce`.

**Cost.** A print that lasts over half a second, and over a quarter as long as the real move before it, stays in doubt for `gain_wait` after it ends, or until a confirmation. A true price that shows that briefly between two false ones is still dropped, as `KnownIssueATruePriceThatShowsBrieflyBetweenTwoPrintsIsKept` shows.
