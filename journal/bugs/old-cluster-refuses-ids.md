# One missing pack refused every id, and hid old actions

**Found by.** An outside test.

**How it showed.** With the first pack moved away, a shard past 65,536 commands rejected any command that had an id, and
`actions` listed only the last 1,024.

**Cause.** Any gap in the journal threw away all that had been read of it.

**Fix.** The journal is read up to the first command that the shard still keeps. If the count fits, nothing is missing.
Otherwise what was read is listed and its ids are guarded, and a warning says that the others count as new.

**Test.** `History.WhatAJournalStillHasIsKeptThoughOlderCommandsAreLost`.

**Cost.** A repeat is not caught if it is over 65,536 commands old and its pack is missing.
