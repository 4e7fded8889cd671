# The console dropped a kill that it was still trying

**Found by** an outside test.

**How it showed.** A kill said "Still trying". When the operator began another action, it was given up without a word.

**Cause.** The page repeated only the command that its one dialog stood for.

**Fix.** An unsettled command is listed on the page until it is dismissed. A kill is repeated until it is in force, or the operator stops it or
revives its target. Other commands wait for "Try again", as they might overtake a later one.

**Test.** `Console.ThePageRepeatsAKillUntilItIsInForce`.

**Cost.** The repeats live in the page, so it warns before it is closed.
