# A stale statement undid a rename, and the split before it

**Found by** an outside test.

**How it showed.** After `split` and `rename`, files from before both loaded with no CHECK. The holding moved to a new stock that
no feed priced. After a lone `rename`, they gave the old symbol back.

**Cause.** That night's splits were known by the symbol in the command's words, and nothing knew former symbols.

**Fix.** `recent_changes` follows renames. A former symbol matches its instrument, and going back to it needs confirming, as does
any rename of a stock by a night's second load. "Once a night" follows a rename too.

**Test.** `Night.FilesFromBeforeARenameNeedConfirmingAndAddNoStock`, `Night.ASecondLoadDoesNotUndoTheFirstOnesRenameSilently`.

**Cost.** Files that give a former symbol to another company must also list the renamed one.
