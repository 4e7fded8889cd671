# A dividend counted twice when its holders came in two statements

**Found by** an outside test.

**How it showed.** Each of two statements had one of the two holders. Equity read 210,000 for 200,000 until the stock traded.

**Cause.** Accounts that the files left out counted as holders who were not paid, so neither load had most of them.

**Fix.** Only the holders in the files tell a dividend or a split. A second load measures the fall from the price that the first
one replaced.

**Test.** `Night.ADividendCountsOnceThoughItsHoldersComeInTwoLoads`.

**Cost.** None.
