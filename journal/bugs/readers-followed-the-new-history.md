# A reader went on from a lost history into the new one

**Found by** an outside test.

**How it showed.** A stream that ran through `accept-loss` had 52 of 100 later fills, and no error. By the same path an adapter's standby would have joined lost rows to its next holder's.

**Cause.** A cursor asked only for the next index. It waited at its old one until the new history was as long.

**Fix.** The cursor, which every reader uses, keeps the lineage of what it has passed, and takes nothing from a copy whose saved entries differ from that. Once most
copies do, it says so. The stream and the exports then fail, a standby reads again from the start, and an archiver compares its last entry.

One copy is not enough, as an old folder that is put back would end every reader.

**Test.** `LostDisks.AReaderOfWhatIsLostGivesNothingOfTheNewHistory`, `AcceptedLoss.AStreamThatRunsThroughItSkipsNoFillSilently`, `Tenures.AStandbyMixesNothing*`.

**Cost.** A comparison of terms for each reply.
