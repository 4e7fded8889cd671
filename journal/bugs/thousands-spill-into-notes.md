# An unquoted -1,500 before an empty column was read as -1

**Found by** an outside test.

**How it showed.** A client was imported short 1 share, and was approved to sell 1,000 more.

**Cause.** A spare empty field is allowed if every row has one, and the 500 passed for a note.

**Fix.** A file is refused if all its first rows are too wide and may hold a split number. So is a bare number in a column of free text, just after a
whole number.

**Test.** `Table.ANumberThatRunsIntoTheNextColumnIsRefused`.

**Cost.** A file whose notes are bare numbers must name that column `#notes`.
