# A confirmation of one price believed a bad volatility

**Found by** an outside test.

**How it showed.** A stock really fell to 96 while a call's volatility misprinted. After `confirm-prices ACME --at 96`, a writer withdrew 60,000 on a true room of 17,975.

**Cause.** The word took in the symbol's options, and the price was compared only with the stock's.

**Fix.** With a price, it is for that figure alone.

**Test.** `SmallPrint.OfAVolatilityIsNotConfirmedByAWordThatNamesItsStocksPrice`.

**Cost.** Volatilities that have really jumped with the price need a second word, with no `--at`.
