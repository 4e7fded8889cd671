# An order at a bad print was not charged for what it overpaid

**Found by** a review.

**How it showed** A stock at 100 printed 200. A bid at 200 was charged 24, and lost 100 more if it filled there.

**Cause** The check allowed only for the larger margin, as if a venue always filled at the true market. The ledger believed any price at which an
order traded.

**Fix** The check adds the distance from the last price that had lasted to the order's own, up to the print. It leaves that out if most of the market
has gone the same way, and for an order that the account's sheet shows to be within a holding: that account's room has lost the distance already, and
a holder must be able to sell in a real crash. The ledger keeps the distance out of the room [after the fill](bug-print-makes-room.md).

**Test** `BadPrint.ABidAtAHigh*`, `BadPrint.ADeadGatewaysBidAtAHighPrintStaysCharged` and `DoubtedFills.ThoseAtAJumpKeepTheirChargeUntilItHasLasted`.
The last replaces a test that asserted the opposite.

**Cost** For `gain_wait` after a real jump of one name by two scan ranges, an order that opens a position the way of the jump needs room for the whole
jump. The check reads no more memory unless the price is in doubt. Speed was not measured.

**Slices** At first each order was set against the whole holding, so a short of 100 excused any number of bids of 100. The check now counts what it has
excused, for `gain_wait` (`BadPrint.SalesAtALowPrintThatTogetherExceedAHoldingPayForTheExcess`). It doesn't hear of cancels, so a full account that
reprices or replaces its sales in a real crash must mark them reduce-only. The count takes 64 to 128 bytes for each account.

**Still open** Each gateway counts for itself, so the holding can be excused once on each. The test is
`KnownIssuesPrints.SalesAtALowPrintThroughTwoGatewaysPayForWhatExceedsAHolding`. Only the first of these was built.

| Attempt | Why not |
| --- | --- |
| Each gateway excuses an equal share | With three gateways, sound holders' plain orders could close only a part in a real crash. Charging them all is worse. |
| The ledger keeps the other gateways' excuses out of the room | After a real fall of 30%, it takes up to 70% of the room of every large holder, for all their orders. |
| One charge for every sale, between the margin and the whole distance | It is safe while the orders rest. Once some fill, the room that they free can be spent while the others are still undercharged. |
| A right that the ledger splits, as reduce-only orders have | It is exact, but in a real crash a holder's first plain sale on each gateway would be refused while the right is fetched. |
