# Options expired at the price after that night's dividend

**Found by** an outside test.

**How it showed.** A stock closed at 100 on expiry Friday, and Monday's statement had it at 98 with the holders' cash. The 99 calls lapsed, and the 99 puts were assigned.

**Cause.** A load settled at its own prices, even where it had just found that one lacks a dividend.

**Fix.** Such a stock's options expire at the feed's close, and files that are sent again use the price of the first. The books keep the stated price as the close.
The first try left the delivered shares without their dividend, which gave a writer false money, as an outside test showed. The load now pays or charges it.

**Test.** `Night.OptionsExpireBeforeThatNightsDividend`.

**Cost.** If nobody holds the stock, nothing in the files tells a dividend from an official close that differs from the feed's. `OptionsExpireBeforeADividendThatNobodyIsPaid` is expected to fail.
So is `AnUnmarkedOptionThatExpiresBeforeADividendMakesNoMoney`: with no mark, the files' equity is taken to have the option at the lower price.
