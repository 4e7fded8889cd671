# Parts of the history that `accept-loss` gave up came back

**Found by** the storage seeds.

**How it showed.** Keepers stopped again, a shard did not open, or a standby ended on a record that did not fit its books.

**Cause.** There were eight. The numbers are seeds beyond the first storage seed.

| Seed | Cause | Fix |
| --- | --- | --- |
| 731 | An emptied ledger read on in the archive beyond the keepers' end, and later followed the new history from there. | A replica takes from an archive only what a keeper calls saved. The command names a ledger with too new a checkpoint. |
| 600 | A gateway that was down at the consent attested its lost journal afterwards. | The consent covers it, and so does a seal. |
| 85 | The one pack with the mark of the cut was lost. | Two packs in a row have it. |
| 149, 358 | An archive had more of a gateway's journal than the keepers sealed, and called it foreign or never trimmed it. | It is cut at the seal. |
| 745 | Expiry took a block for void whose end alone was cut, and deleted it with no checkpoint. | It goes by the last entry that is left. |
| 1422 | An archiver would not serve a hole of the last keeper until it had compared an entry that only a leader could save. | The keepers' lineage proves it too. |
| 17295 | Both packs with the mark were lost. The entries that it had voided counted again, and the other archiver copied them, so the stream lacked a fill. | Every later pack repeats the mark, with the epochs that it voided. It acts once, and only on those. |
| 18142 | One archive had a gateway's seal that the keepers lost, and made again at the same place. Once that block was damaged nobody had its epoch, so the archiver stayed `not ready`. | Any seal at that place mends it, as seals are empty. |

**Fix.** See the table.

**Test.** `StorageSeeds.*`, `AcceptedLoss.WhatWasGivenUpStaysVoidWithoutThePacksOfThatTime`.

**Cost.** The command waits for one more pack, and every later pack has 40 more bytes for each epoch that a shard gave up. With more keepers than copies, such a gateway still needs a second consent if the keepers have restarted meanwhile.
