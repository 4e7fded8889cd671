# A proposal with files outlived a split, and a correction its load

**Found by** an outside test.

**How it showed.** An import of 1,000 shares was approved after their reverse split. Scan ranges went to a symbol's next holder. A correction was approved after a load had booked the same trade.

**Cause.** A proposal rested only on the names in its fields, and knew a load only by a changed price.

**Fix.** It rests on the names in its files too. Any load ends one that books a difference. A file of terms must show the same lines when it is approved.

**Test.** `Console.AProposalRestsOnWhatItsFilesNameAndOnTheLastLoad`.

**Cost.** A deposit or correction that waits through a load must be proposed again, even if the load lacks it.
