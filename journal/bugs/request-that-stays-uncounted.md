# A request that stayed uncounted

**Seen.** After an adapter and a gateway were lost together, the successor waited for one more name than the venue ever gave. The gateway's budgets stayed held until `venue end lost-requests`.
Three of 4,000 seeds with an adapter failed so, the first being 5000001151.

**Cause.** A successor skips ten versions of a ticket before it cancels, and [counts](../counting-lost-requests.md) a skipped one when the venue speaks of it. It did not save which it had skipped.
So after a second loss, the late answer to the first adapter's cancel looked like that to a saved one.

**Fix.** Each gap is saved among the expected names, as one fingerprint. The table that was not saved is gone.

**Test.** `Ahead.ALostCancelIsCountedAfterItsRepeatAndAnotherLoss`.
