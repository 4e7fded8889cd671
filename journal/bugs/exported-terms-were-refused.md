# `terms` refused what `export terms` had written

**Found by** a review.

**How it showed.** A collar of 150% came out as 1.5, which the reader takes for a slip. A file could also not keep the row of a desk that had lost its accounts, nor have `500,10%` in two columns.

**Cause.** Nothing gave the writer's output to the reader.

**Fix.** Such a collar is written as a percentage. A desk may keep the rows that it has. A percentage is no part of a thousand.

**Test.** `LimitFiles.WhateverTermsAFileCanGiveItsExportGivesAgain` and `ADeskThatHasLostItsAccountsKeepsItsTerms`.

**Cost.** None.
