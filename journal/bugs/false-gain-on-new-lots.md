# A false gain on new lots, or after a correction, hid a daily loss

**Found by** an outside test.

**How it showed.** While a stock printed 150, a bid filled at the true 100, and its "gain" hid a loss of 5,000 on another. One share that `correct` booked in a doubted name lifted close-only likewise.

**Cause.** Lots that came during a doubt were all taken to have been bought at the print. And one lot with no price in the day's start, or a run that was outdated, took the whole holding out of the doubted gain.

**Fix.** Each fill counts by where its price lies between the print and the price before it. Unpriced lots are taken off the holding, and no others.

**Test.** `DailyLoss.IsHiddenByNoFalseGainOfLotsThatFillAtTheTruePrice` and `DailyLossWithACorrection.OfADoubtedNameLetsNoFalseGainCount`.

**Cost.** While any price is in doubt, each fill of an account with a daily limit is valued once more. Shares that `exercise` delivers during a doubt still count at the print, as they come by no fill. `IsHiddenByNoFalseGainOfSharesThatAnExerciseDelivers` is expected to fail.
