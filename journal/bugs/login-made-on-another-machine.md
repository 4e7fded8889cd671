# A login that was made on another machine did nothing

**Found by** an outside test.

**How it showed.** Its link didn't work, the shared token could still deposit, and a name typed there was saved as if it were a login's.

**Cause.** Tokens are files of the console's machine, but `headroom console` made them wherever it ran.

**Fix.** It refuses unless a console has run from that data folder. Elsewhere, a typed `--who` is always saved with the user who typed it.

**Test.** `Console.AnotherMachineMakesNoLoginAndSignsWhatIsTypedThere`.

**Cost.** Links can be made only on the console's machine, once it has started.
