# A cut-off gateway saw no move in a price that had come back

**Found by** writing down the proof of the gateway's guard.

**How it showed** A gateway stopped hearing the ledger. A stock went from 100 to 111, another gateway filled its budget with bids there, and the stock came back to 100.
Those bids now lost nearly twice their charge, and the first gateway approved as if nothing had happened. In the same way, the ledger could grant what a rally had given back to a holding,
and the gateway missed its loss when the rally ended.

**Cause** The guard compared the prices at the shard's last word with the present ones. Others go on acting at every price in between.

**Fix** Unseen orders count by the feed's swing, which is from any price since the anchor to any later one. A sheet's loss counts from the best copy of prices that is `blind_max` old, as well as from the look.

**Test** `UnseenOrders.BidsAtTheTopOfASpikeLoseWhenItComesBack`, `OwnGuard.ASheetsLossCountsFromAnyPeakThatAnUnheardShardMayHaveSeen`.

**Cost** None while the word is under `blind_max` old.

**Still open** Copies are 3 ms apart, and a shard looks every 1.5 ms, so it may see a peak that no copy has (`ASheetsLossCountsFromAPeakBetweenTwoCopies`). The ledger could grant only a gain that has outlasted two copies. That has not been tried.
