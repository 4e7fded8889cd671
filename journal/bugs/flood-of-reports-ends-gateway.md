# A flood of reports could crash a gateway

**Found by:** a review.

**How it showed:** Half a million reports in one turn of the agent made a journal entry of over 8 MiB, which broke an
invariant. Each exchange may have 131,072 on their way, as after a `kill firm --cancel` while the gateway was paused.

**Cause:** The entry was appended only at the end of a turn.

**Fix:** Reports append it once it has 1 MiB.

**Test:** `Flood.MoreReportsInOneTurnThanAnEntryHoldsAreSaved`.

**Cost:** None.
