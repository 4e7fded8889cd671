# Rows that a sort had put above the header were dropped silently

**Found by** an outside test.

**How it showed.** `risk-terms` left a scan range at 10% where the file said 50%, and an import missed an option.

**Cause.** Such a row was noticed only if it filled every required column, and had a plain number in one of them.

**Fix.** It is refused if it names its account or symbol, and has a number or percentage in any column for one, or a value in each of three or more
columns.

**Test.** `Table.ARowAboveTheHeaderIsRefusedWhicheverColumnsItFills`.

**Cost.** A title that looks like that must be removed.
