# Fills that followed a lost split were booked in the old shares

**Found by** an outside test.

**How it showed.** `accept-loss` gave up a 2:1 split, and the next day's 300 shares were added to 1,000 old ones. The operator repeated the split, as told, and the account traded on 2,600 and not 2,300.

**Cause.** An exchange sends a shard's lost reports again at once, and they say nothing of the contracts that they were made in.

**Fix.** From then on its batches have the edition that it had at that moment. Books of an earlier one hold those fills for the operator, which stops their accounts.

Comparing editions at all times would hold ordinary fills, as an exchange may hear of a change before a shard other than 0 does.

**Test.** `AcceptedLoss.FillsThatFollowedALostRevisionAreHeld`.

**Cost.** Every fill of the lost stretch is held, also those before the change and in other instruments. An exchange that restarts before the change is repeated forgets that edition.

**Still open.** An exchange with no report to send again never learns that the shard has gone back, so its later fills are booked. `AFillAfterALostRevisionIsHeldThoughNoReportWasLost` shows it.
