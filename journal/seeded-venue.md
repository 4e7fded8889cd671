# A seeded venue for the adapter's books

## The problem

The simulator's seeds have no adapter, and `broker/` had more mended bugs than any other folder. Each was found by a script of five or six reports, and the races need about that many in one order.

## The choice

`tests/broker/model_game.h` plays the books against a venue that keeps the truth. A seed picks the venue's habits (no ClOrdIDs on the drop copy, a new OrderID for each amend, no Price on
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
| A reset lost a fill whose bust and next fill then came first. | both are held for an operator; the tests assert how many of their games do |
| A reset lost reports of an order that also had a bust, or whose trades have no Price. | [mended](bugs/amend-rejected-by-the-adapter.md#the-rest-of-its-kind) |
| Resets lost every report that named an order, but for cancel rejects. | [mended](bugs/fill-that-resets-hide.md) |

The test excuses no report. In the last 200,000 games none was wrong. 800 ended in a stop that needs an operator, three of them with no bust of an order that had lost reports.

## Gaps and dismissals

Positions and stops are now read from a ledger's own books. `model_gaps_test.cpp` adds the link's inquiry: the drop copy breaks, trades are reported up to 30 hours late, quiet hours may be false, and the venue's list may be refused, cut short or never sent.
An operator settles each stop, and the game goes on. Three games in four may lose reports, so about 62% need an operator. A stop fails the game unless something was lost.

| it found | |
| --- | --- |
| An unanswered question kept an earlier gap's search from ending. | [mended](bugs/days-list-stalls-the-firm.md) |
| A second correction undid terms that had been corrected by hand. | [mended](bugs/correction-after-one-by-hand.md) |
| A correction that the drop copy had skipped came last. | [mended](bugs/skipped-correction-wins.md) |
| A listed trade was given to another order. | [mended](bugs/listed-trade-shares-a-key.md) |

`model_dismissals_test.cpp` plays all 2,916 stories of four moves in which reports are held and [dismissed](bugs/dismissed-bust-leaves-its-fill.md). `HEADROOM_FIRST_GAME` and `HEADROOM_GAMES` choose other seeded games.

They have no FIX session, no gateway that ends, no three broken lists in a row in quiet hours, and no order that rests through a load. Those have tests of their own.
