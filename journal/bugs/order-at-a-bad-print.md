# An order at a bad print was not charged for what it overpaid

**Found by** a review.

**How it showed** A stock at 100 printed 200. A bid at 200 was charged 24, and lost 100 more if it filled there.

**Cause** The check allowed only for the larger margin, as if a venue always filled at the true market. The ledger believed any price at which an
order traded.

**Fix** The check adds the distance from the last price that had lasted to the order's own, up to the print. It leaves that out if most of the market
has gone the same way, and for an order that the account's sheet shows to be within a holding: that account's room has lost the distance already, and
a holder must be able to sell in a real crash. The ledger keeps the distance out of the room [after the fill](print-makes-room.md).

**Test** `BadPrint.ABidAtAHigh*`, `BadPrint.ADeadGatewaysBidAtAHighPrintStaysCharged` and `DoubtedFills.ThoseAtAJumpKeepTheirChargeUntilItHasLasted`.
The last replaces a test that asserted the opposite.

**Cost** For `gain_wait` after a real jump of one name by two scan ranges, an order that opens a position the way of the jump needs room for the whole
jump. The check reads no more memory unless the price is in doubt. Speed was not measured.

**Slices** At first each order was set against the whole holding, so a short of 100 excused any number of bids of 100. An order now needs
[the right to close](close-after-a-sale-at-a-print.md) for that (`BadPrint.SalesAtALowPrintThatTogetherExceedAHoldingPayForTheExcess`).
