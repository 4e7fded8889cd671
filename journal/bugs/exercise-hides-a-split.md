# A load missed a split on a night with an exercise

**Found by** an outside test.

**How it showed.** An account had 1,000 shares and ten calls that expired in the money, and the stock split 5:4. The statement had 2,500 shares at 80.
The load needed confirming, and then nothing waited for the new price, so the feed's 100 counted for the new shares.

**Cause.** A split is known by the holders' shares changing in step with the price. The delivered shares made their ratio 2.5.

**Fix.** Where the plain ratio shows no split, the load tries again with what the options that were in the money, and are gone from the files, have delivered.

**Test.** `Night.AnExerciseDoesNotHideASplit`.

**Cost.** None.
