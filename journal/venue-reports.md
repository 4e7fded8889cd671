# A report is booked or held

## The problem

The first adapter knew the reports of one test venue. Scripted venues that follow FIX 4.4's order state matrices showed what else
happens: an older-style bust doubled a position, a spread's summary became 50 shares, 300 shares were dropped as a repeat of
yesterday's ids, and 1,000 rested uncharged after a restore. Where a report could not be read, the account traded on.

The rule is now that whatever has two readings is held, and stops its account.

## Stopping the account

| option | why not |
| --- | --- |
| The adapter rejects its orders | Other exchanges would still take them. |
| The adapter gives a kill | Lifting it after an import could lift an operator's own kill. |
| A list in the drop copy's heartbeat | A new leader would forget it while the adapter is down. |
| Two events on the drop copy | Chosen. The ledger keeps the first as a held fill of no lots, so no stored format changes. |

## Telling a repeat from a namesake

Adding TradeDate to a trade's name fails when only one session gives it, and a bust names its trade without a date. So the name stays,
several trades may share it, and each keeps its evidence: day, time, order, terms. A trade costs 72 bytes in a checkpoint instead
of 40. With no date, time or order, equal terms on a later business day are held: they are as likely one as the other.

A bust of an unknown trade used to be booked by its own terms. That is right if the trade is forgotten, and wrong if it was lost.
It is now held, except from a firm's own link, which was promised otherwise.

## A fill that doesn't name its order

The drop copy can bring it before the venue has told its OrderID. Holding it would delay every outside trade that looks like a new
order. It is booked at once, and if a later copy names the order it is taken back and booked with that order's token. An export then shows three fills.

## After a restore

Books can't tell that they are a backup's, so every start is treated as one: new letters in ClOrdIDs, a status request for each open order,
and a request for the venue's list. An order that the books lack could be charged instead of cancelled, but it has no approval, and no client to tell.

## Held trades

Trying 20,000 held option trades again took 6 s, as each searched all 20,000 options. Now the account is looked up first, options are
found through an index, and at most 256 are tried in a turn.

## Old books

Their inputs are replayed, and the ledgers have counted the events that these caused. So the replay keeps the old rules (`broker/v1.h`).
The books used to store the ledger's view as it came, which tied them to a message that others change. They now store only what they learn from it.

## Local time

g++ 12 has no time zones. A library for one setting seemed too much, and the C library takes a zone only from the environment, which is unsafe to
change beside the resolver's thread. So twenty years of resets are worked out when the file is read.

## Not known

Still no real venue has been tried. A spread whose summary and only some legs arrive goes unnoticed.
