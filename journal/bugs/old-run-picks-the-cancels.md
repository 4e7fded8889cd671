# A deficit chose its cancels by an old run's scenario

**Found by** an outside test. In random records, 19 of 745 cancels for a deficit hit an order that deepened nothing.

**How it showed.** An account in deficit offered some of its puts and some of its calls. The stock rose, so that only the offer of puts deepened the deficit. The offer of calls was cancelled.

**Cause.** The scenario came from the run's room alone, which sets present losses against the slack at old prices. The present room was asked only whether any scenario was overdrawn.

**Fix.** Orders are cancelled only for a scenario that is overdrawn in both rooms.

**Test.** `PassingMove.ADeficitCancelsNoOrderThatDeepensItOnlyByAnOldRun`.

**Cost.** Where the two rooms disagree on the scenario, the cancels wait for the next run.
