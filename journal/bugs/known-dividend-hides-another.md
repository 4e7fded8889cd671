# A dividend that an earlier load had paid hid a second one

**Found by** an outside test, with random nights.

**How it showed.** One clearer's files had a stock's dividend. The next files added an account that had it too, and was short another stock with a dividend. That one was missed, and counted twice.

**Cause.** The accounts that had been paid already outvoted the new one, so its cash stayed unexplained and masked the second dividend.

**Fix.** A dividend that is known that night needs no vote. It is explained first, for each holder whose cash shows it.

**Test.** `Night.ADividendThatAnEarlierLoadHasPaidToOthersHidesNoSecondOne`.

**Cost.** None.
