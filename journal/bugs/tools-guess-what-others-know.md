# The desk's tools gave figures and causes that were not so

**Found by:** an outside test.

**How it showed:** `explain` named a control that the order had passed, or today's value of one. `what-if`
said that a nearly full dvp account used 0%. A block by a credit limit showed figures by which it fitted. A kill whose cancels nobody had confirmed exited with 0.

**Cause:** Each worked out for itself what a gateway, a shard or another function knew.

**Fix:** `explain` guesses only for a record that names no control. `what-if` uses `backing_of`. Gateways keep
the limit behind each recent denial. Unconfirmed cancels exit with 3.

**Test:** `Decisions.ADenialNamesTheLimitThatBlockedIt`,
`Decisions.NoCommandTakesAnAbsentExchangesOrdersForCancelled`.

**Cost:** A kill waits up to 5 s for cancels, and not 1 s, while the exchanges answer.
