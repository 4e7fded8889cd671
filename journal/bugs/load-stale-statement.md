# A week-old statement loaded as today's

**Found by** an outside test.

**How it showed.** Files that said that they were a week old loaded without a word.

**Cause.** A load did not check the files' own date.

**Fix.** Files that are dated before the last business day, after `--date`, or in a form that can't be read
[need `--confirm`](../../docs/changing-data.md#no-equity-jumps).

**Test.** `Night.AStatementIsOfTheLastCloseOrLater`.

**Cost.** A script that loads old files on purpose must add `--confirm`.
