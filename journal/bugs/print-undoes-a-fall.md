# A high print gave back the room that a real fall had taken

**Found by** an outside test.

**How it showed** A stock fell from 100 to 88, which stopped its holder. It then printed 880, and the account was approved 45,000 more.

**Cause** A price in doubt was put back to the run's, or to the last that had lasted for `gain_wait`. Both were from before the fall.

**Fix** Ledgers and gateways also keep the last figure that was in no doubt. A jump counts from that, if it is the further of the two.
During the jump a leader journals that figure for its successor.

**Test** `HiddenFall.IsNotUndoneByAHighPrintOfTheSameName` and `NorIfTheLeaderChangesDuringThatPrint`,
`BadPrint.ABidAtAHighPrintPaysFromWhereARealFallHadTakenThePrice`.

**Cost** 4 bytes for each instrument in a ledger, and 12 in a gateway. A gateway samples that figure, 256 instruments in 4 ms.
