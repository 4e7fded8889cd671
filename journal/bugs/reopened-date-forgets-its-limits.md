# A date that was opened again began its daily limits again

**Found by** a review.

**How it showed.** After `close-day`, and `open-day` with the same date, an account traded 1,800,000 under a daily limit of 1,000,000. One that had reached its daily loss traded on.

**Cause.** The books counted from each opening. [The earlier fix](one-operator-loosens-later.md) only asked for a second operator, where there is one.

**Fix.** An `open-day` for the date that was just closed keeps the traded values, and the equities that losses count from. Those now end at the next date, a load, a split or a settlement, and not at the close. Earlier releases' commands keep their meaning.

**Test.** `BusinessDate.KeepsItsTradedValueWhenItIsOpenedAgain`, `KeepsItsLossWhenItIsOpenedAgain`.

**Cost.** Locates, counts of executions and limits until the close still end with a mistaken close. A load for the same date still begins all again.
