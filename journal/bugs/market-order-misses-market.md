# Rounding took a market order's limit past the market, and DAX40 went as November 2040

**Found by** an outside test.

**How it showed.** A sell stop at 0.415 went with a limit of 0.42, and a purchase at 0.0075 with 0. The future DAX40
went as the root DA.

**Cause.** One step of a cent served every price, and any month's letter with two digits was a maturity.

**Fix.** Stocks and futures below 1 get finer steps, and a limit never passes its stop. A year must be within ten of
today, and `whole_symbols` lists the names that still mislead.

**Test.** `Translate.ARoundedCollarStillReachesTheMarketAndTheStop`, `Translate.AFutureGoesAndComesByItsRootAndMonth`.

**Cost.** One new key.
