# A venue's ids were in no record

**Found by** an outside test.

**How it showed.** A clearer asked about a trade by its ExecID. Neither the exports nor the archive had that, the OrderID, or the ClOrdID that the venue was sent. The adapter's one disk had some of them, for a while.

**Fix.** They travel beside the drop copy's events, and the shard saves them in the same entry, as `VenueNamed`. An order or amend gets a blank event to carry them when it is sent, and another with
its OrderID. That event also shows a ledger that the books have been used, which a notice every 250 ms did before.

Putting them in `Report` would have made the gateway's record longer for every exchange, and would have lost those of outside trades and of ended gateways. Widening `DropEvent` would have
cost the simulated exchanges 64 bytes or more a fill.

**Test.** `VenueNames.GoOnTheDropCopyWithEachOrderAmendAndTrade`, `VenueTest.ItsIdsReachTheRecordsAndItsTradeFromBeforeASplitIsHeld`.

**Cost.** About 350 bytes of a shard's journal for each order at a real venue, and 120 for each fill, by the records' sizes. An `export approvals` reads the shards' journals once more for each 524,288 rows.
