# No cancel passes while two keepers and the standby are down

**Found by** a review. It is still open.

**How it shows.** The adapter gives up its sessions after 0.5 s, so `kill --cancel` leaves orders live, and exits with 3.

**Cause.** It hears one keeper and no standby. That is also all that it hears on the small side of a cut, where the standby is taking the books.

**Why it stays.** No message tells the two apart. If it kept its sessions there, a venue that takes one connection would refuse the standby, and then neither orders nor the large side's cancels would go for as long as the cut lasted. Meanwhile `venue cancel-orders` needs no keeper.

**Test.** `RowJournals.KnownIssueTheHolderStaysWhileTwoKeepersAndItsStandbyAreDown`, which is expected to fail.

**Cost.** Orders can trade after a kill until a second keeper is back, or `venue cancel-orders` is run. They stay charged meanwhile, and their fills are booked afterwards.
