# A holding was sold more than once at a low print

**Found by** a review, and an outside test.

**How it showed** A holder of 1,500 at 100 offered them at 50.01 during a print of 50, and then sold 1,500 reduce-only at 50. Both filled, and the limit ended
at -64,985. Unmarked sales through two gateways did the same.

**Cause** Each order was [excused](order-at-a-bad-print.md) what the print had cost the holding. Each gateway counted its own unmarked orders against that,
and reduce-only orders didn't look at the count.

**Fix** The count is gone. An unmarked order is excused only for the lots of the right to close that it takes, which the ledger keeps within the position on all
gateways. Without the right it is charged in full, and passes at once if it can pay. A refusal fetches the right, and a standalone gateway waits for it.
The order gives it back as it fills or ends, or after `gain_wait`. Those lots need no right to trade, so they count once against a position limit.

Two ways around the right were left. An adopted order has none, so the holding could be spared again. And a sale that paid in full could fill first, and free
room while a spared one still rested. The ledger now keeps what such orders would overpay out of the room, for the lots
that the position and the rights leave uncovered. Doing so for every adopted lot stopped all closes after a restart in a real fall.

| Rejected | Why |
| --- | --- |
| Each gateway excuses an equal share | With three gateways, sound holders' plain orders could close only a part in a real crash. |
| The ledger keeps the other gateways' excuses out of the room | After a real fall of 30%, it takes up to 70% of the room of every large holder, for all their orders. |
| An order takes more of the right than its lots, where hedges have gained | It spared a hedged holder more, but an offer of half the holding then held up a reduce-only sale of the other half. |
| One charge for every sale, between the margin and the whole distance | It undercharges all of them once some have filled. |

**Test** `ExcusedSales.*`. In 3,200 random runs of nine sales, bids, cancels and a gateway's restart at a print, no account ended beyond its room at the true price.

**Still open** Beside an adopted sale, a gateway that holds more of the right than the position has left is refused every close, until that right lapses or the sale is cancelled.
Two closes at once do that (`ExcusedSales.OfTwoClosesBesideAnAdoptedSaleOnePasses`, expected to fail). One close alone was refused in one of eight runs on real processes, on a busy host,
probably because its right was granted twice. That was not traced.

**Cost** All of it is for `gain_wait` after a lone jump. An embedded caller without patience has its first sale refused if it can't pay in full. An order in another
instrument than the one held, such as a hedge, pays in full, and each lot of a hedged holding pays its share of what the hedges have gained. A reduce-only order is refused while unmarked ones hold the right. The ring has two new kinds of entry.
A standalone gateway reads an instrument's line once more for each order. Speed was not measured.

**Since then** [the one rule for doubt](../one-rule-for-doubt.md) spares no close, so all of this is gone, with its tests and what was left open. `BadPrint.NoHoldingSparesASaleAtALowPrint` and `SalesAtALowPrintOnAllGatewaysTogetherFitAtTheTruePrice` take their place.
