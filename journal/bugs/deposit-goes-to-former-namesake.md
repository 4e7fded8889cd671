# A deposit went to the account that once had its name

**Found by:** an outside test.

**How it showed:** A load renamed 0042 to X-7, and a new client got 0042. `deposit 0042 500000` credited X-7,
and `revive` lifted the wrong kill. A credit limit kept the old name.

**Cause:** `command_of` looked the name up in the founding files if the session had them, as the console's
always does.

**Fix:** The ledger is always asked. The request carries the name, and the shard refuses it if the id has
another by then. A kill carries none, so that it never waits for a shard that lags. With shard 0 silent, the
shard with the latest edition is believed. An approval is refused if its name has changed hands since it was
proposed. Credit rows follow a rename, in revisions of version 5 only.

**Test:** `Decisions.ACommandReachesThePresentHolderOfItsName`,
`Night.ACreditLimitTakesItsAccountsNewNameAndKeepsItsCounts`.

**Cost:** One more round trip for such a command, and a quarter of a second while shard 0 has no leader.
