# The last keeper of a gateway or a session went on without consent

**Found by** an outside test.

**How it showed.** With six keepers, two that held no shard were lost. The gateway made the third skip, and every export failed. Apart from that, a FIX client was told after `accept-loss` that its live order had never left.

**Cause.** A keeper that was not short itself looked only at shards' journals. And nothing told a session's next holder that its journal had gone back.

**Fix.** A keeper looks at every journal that has not ended. Consent moves a session's epochs on by a large step, which makes its next holder cautious for a day.

**Test.** `Tenures.TheLastKeeperStopsTooAndTheNextHolderLearnsOfAnAcceptedLoss`.

**Cost.** A ClOrdID of the lost stretch that is sent again with no flag is a new order, and a session that began in that stretch is not cautious. Nothing is left to tell them by.
