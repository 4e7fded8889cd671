# A split of 11:10 could be undone by a statement, or applied twice

**Found by** an outside test.

**How it showed.** Yesterday's statement took a short of 9,900 back to 9,000. A `split` after the load made 12,100 shares of 10,000.

**Cause.** Both checks only asked whether two prices were 15% apart.

**Fix.** After a split, a load needs confirming if it moves the price by 4%, or in step with the holders' shares. After a load, a split does if the
books' price is nearer to the new shares'.

**Test.** `Night.ASmallSplitIsNotUndoneSilently`, `Closes.ASmallSplitThatALoadBroughtNeedsConfirmingByWhoeverHasSeenTheCheck`.

**Cost.** None.
