# A seeded venue for the adapter's books

## The problem

The simulator's seeds have no adapter, and `broker/` had more mended bugs than any other folder. Each was found by a script of five or six reports, and the races need about that many in one order.

## The choice

`tests/broker/model_test.cpp` plays the books against a venue that keeps the truth. A seed picks the venue's habits (no ClOrdIDs on the drop copy, a new OrderID for each amend, no Price on
trades, no times) and then two days of 80 moves: orders, amends, cancels, fills, busts, corrections, outside trades, lag between the sessions, repeats, resets and restarts. Each night has a load with trades
that come after it. When all has arrived, the position must be the venue's, nothing may be held but the night's trades, and each client's reports must add up to its order at the venue.

It runs the books alone, and not the whole simulated cluster, so a game is cheap and a failure prints a story of about 100 lines.

## What it found

56 of its first 401 games failed, nearly all by the first cause below. The rarer ones showed in runs of up to 90,000 games, which take about a millisecond each.

| cause | |
| --- | --- |
| A reset lost a Replaced, and the order ended. | [mended](bugs/amend-rejected-by-the-adapter.md) |
| An older correction came last, and the position was wrong. | [mended](bugs/older-correction-wins.md) |
| A bust was taken for a repeat of another order's. XXH3 of up to three bytes is the same if name and seed differ by the same bits. | mended: the trade's order is compared too |
| A fill and its bust both came nameless before the order's answer. The client heard of neither, and took the busted lots to be open. | mended: both are told when the order is known |
| A bust under an OrderID that was learned later stayed held. | mended: it is tried again, in its trade's order |
| A fill that lagged had the total of a later amend, and accepted it. | mended: a count that is not new proves nothing |
| A reset lost the only report of an order's first OrderID. | [stops the account](bugs/nameless-trade-under-another-order-id.md); the games leave it out |
| A reset lost a fill whose bust and next fill then came first. | both are held for an operator; the test allows that in 1% of games |
| A reset lost reports of an order that also had a bust, or whose trades have no Price. | [mended](bugs/amend-rejected-by-the-adapter.md#the-rest-of-its-kind) |
| Resets lost every report that named an order, but for cancel rejects. | [mended](bugs/fill-that-resets-hide.md) |

The test excuses no report. In the last 200,000 games none was wrong. 800 ended in a stop that needs an operator, three of them with no bust of an order that had lost reports.

It has no gateway that ends, no gap in the drop copy, and no order that rests through a load. Those have tests of their own.
