# After 1,024 commands, an old statement loaded unasked

**Found by:** an outside test.

**How it showed:** On a day with 1,030 locates, yesterday's files loaded with no CHECK line, and took a
position from 6,100 shares back to 100.

**Cause:** The guards of a night were worked out from the commands that shard 0 still listed.

**Fix:** The books fold each command's head into `Recent`, which checkpoints keep. It still goes by the heads,
so old journals give the same facts. A longer log would only have put the fault off.

**Test:** `Parts.NoNumberOfCommandsHidesAnEarlierNightsFiles`.

**Cost:** 16 bytes of checkpoint for each of the last 4,096 loads. An earlier release's checkpoint gives only
what its log still lists.
