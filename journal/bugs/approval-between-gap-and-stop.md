# An order was approved between a gap's end and its account's stop

**Found by** an outside test, in about one run of six.

**How it showed.** The venue's list had a lost trade of 9,500 shares. It was held, but an order that needed 90,000 of the 5,000 left was approved first. The adapter rejected that order.

**Cause.** The adapter answered gateways' pings as soon as the list was whole. The stop went the longer way, through the ledger.

**Fix.** On getting in step, it stays silent to pings until the ledgers have saved the stops that it has told so far, and a lease term has passed. Waiting only for the adapter's own save would have left the ledger's and the gateway's share of the race.

The test still failed then. A gateway relies on an answer for half a lease term, and the adapter had been stopped and started within that. So one that is asked to stop first falls silent for that long. After a kill that window stays, and the next adapter rejects such orders.
No adapter can close it: the gateway approves on the dead one's answer whether or not another has started, and has been told nothing.

**Still open** too for a trade in `quiet_hours` whose list takes over a second. Such a venue need give no list, so waiting for one would shut it every morning.

**Test.** `BackInStep.*`. `Inquiry.KnownIssueNoOrderGoesAheadOfATradeThatWasLostInQuietHours` is expected to fail.

**Cost.** If catching up stops any account, that exchange's instruments are refused for a second more. A shard that is down is waited for only for two lease terms: an outside test showed that it shut the exchange for good. An adapter takes up to half a lease term longer to stop.
