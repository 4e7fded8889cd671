# A command that changed nothing, and a rejection, left the desk with a wrong idea

**Found by** an outside test.

**How it showed.** A revive of an account that was not killed was in force everywhere. A rejected proposal left no trace. `50,000`, `gateway:1` and a
name with a space after it were refused.

**Cause.** The ledger's reply had no word for it, and proposals were only in the console's memory.

**Fix.** Each shard says whether the command changed anything, and it is saved either way, since its place in the order matters. A rejection or a
lapse is saved as a note. The one parser trims values, and takes whole groups of three digits.

**Test.** `Figures.TheLedgerSaysWhenACommandChangesNothing`, `Console.RaisingALimitTakesTwoLoginsAndAKillTakesOne`, `TypedFields`.

**Cost.** A repeat that reaches a new leader is only told that it is in force. A console that restarts still drops its proposals, and any note that
shard 0 has not taken.
