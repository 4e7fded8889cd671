# Kill notices pushed the deficit alerts out of sight

**Found by** an outside test.

**How it showed.** With many kills in force, the alert for accounts in deficit could not be seen.

**Cause.** All notices shared one list, with the kills ahead of the risks.

**Fix.** Risks, kills and proposals each have their own place.

**Test.** `Console.ShowsRiskAndTakesCommandsInABrowserUntilItsLedgersDie`, which has 11 kills and a deficit.

**Cost.** None.
