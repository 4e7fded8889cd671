# A load took a new symbol for a new instrument

**Found by** an outside test.

**How it showed.** A renamed stock lost its restriction. After a 2:1 split, files that named each option by its new strike made twins of the held
ones, which FIX could then not find by their terms.

**Cause.** A load matched instruments by symbol alone, and nothing could change a symbol.

**Fix.** A load knows an option by its terms and a stock by its holders, and renames it. So does the new command `rename`. The instrument keeps its
id, and with it its positions, orders and rules. Holders proved too weak a sign, so a stock's rename now [needs the files' or an operator's word](../new-names.md).

**Test.** `Night.RenamedInstrumentsKeepTheirIdsThoughSymbolsChangeHands`, `Days.RenamesAndMovesKeepRulesAndOrdersAndTakeTheNewDesksControls`.

**Cost.** [A revision's format changed](../false-money-at-night.md#formats). A future, or a stock that nobody holds, needs `rename`.
