# Files of limits were misread in silence

**Found by:** an outside test.

**How it showed:** A sorted credit file lost the rows above its header. An account named 1001.01 made 150.000
read as 150. A row that was cut short lifted its limits, an unquoted 150,000 was two limits, and an `isin`
column widened a row of terms. Locates dated 1/8/2027 passed on 11 January.

**Cause:** The reader knew the columns of names from a list of its own, which each new file outgrew. The check
of locates took the latest reading of a date, and passed one that it could not read.

**Fix:** Each file says what its columns hold, and text is the default. A line above the header with a level
or a kind in its place is a row. Files of limits need whole rows. Locates need a reading from the business
date to five days on, and go by the clock if the cluster has no date.

**Test:** `LimitFiles.*`, `Table.ANameSaysNothingOfTheDecimalMark`, `Dates.*`.

**Cost:** Files of credit and terms must keep the separators of empty fields. A sum under 1,000 before a
number of three digits must be written like 500.0.
