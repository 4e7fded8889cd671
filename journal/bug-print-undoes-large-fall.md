# A high print undoes a real fall of over two scan ranges

**Open.** **Found by** an outside test.

**How it shows.** A stock falls from 100 to 75, and prints 750 before its holder's next run. 35,000 is approved on a room of 2,500.

**Cause.** `model/lasting.h` remembers only the latest figure that was in no doubt. So 75 is forgotten, and the print counts from 100.

**Tried.** Only smaller falls are fixed. Nothing was built for this one.

**Test.** `KnownIssuesPrints.AHighPrintUndoesNoFallOfOverTwoScanRanges`.
