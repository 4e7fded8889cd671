# An exchange node replayed its inputs under the present settings

**Found by** an outside test.

**How it showed.** After a kill, a changed `tick` lost fills, and a shorter `lease_term` forgot live orders.

**Cause.** The file didn't have the settings that had decided those outcomes.

**Fix.** The checkpoint stores them by name. They hold for the replay, and the present ones from the next checkpoint on.
A file of version 1 has none, so change no setting between its node's kill and next start.

**Test.** `BooksOnDisk.InputsAreReplayedUnderTheSettingsOfTheirTime`.

**Cost.** Version 2 of the file.
