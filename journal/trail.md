# Labels, causes and 256ths

## The problem

A broker who tried the product could not answer a regulator from it. A ClOrdID lived for a day in one gateway's FIX store, the trader's id
was dropped, and a cancel had no cause. Venues also lacked the trader, PositionEffect and LocateReqd. None of this may slow the check.

## Getting text to the agent

| Option | Cost |
| --- | --- |
| Strings in `Order` | Every check copies or tests them, and an order that waits must own them. |
| A log of the front end's own | Not saved on two machines, and the venue still gets nothing. |
| Ring records of their own, before the order | Chosen. A caller without labels pays nothing. A FIX order takes one more record for each 48 bytes, and a client's name one for its whole connection. |

The agent puts the labels into the answer's own record, so no reader has to join them.

## The market price

A ring record has no room for it. The agent reads it from the Board instead, for all unread answers, just before it changes the Board's
prices. Reading it when the answer is recorded would be a line shorter, but gives the price after a jump to an order from before it. The
price is stored as its difference from the order's. An option's own value would cost the agent a pricing for each order, so it has its underlying's.

## Causes

The exchange node already tells the causes apart by the message that asks. It keeps the first in two spare bytes of the open order and of the
report, with the asking gateway. Names stay where they are already saved. So no stored layout grew but the gateway's records.

## Treasury prices

A 256th has eight decimals, and every stored price has six.

| Option | Why not |
| --- | --- |
| Finer units | Every stored format and every client would change. |
| A tick size for each instrument | A new column that must be right, and a new stored layout. Prices are printed in many places that know no instrument. |
| A mark on the order | A fill at a better price, and the feed, would still be rounded. |
| The nearest millionth stands for the 256th | Chosen. |

It takes 192 of each million prices. None of them ends in 0 or 5, so no market with five decimals, or half a tick more, has one. Below 1 there
are real ones, such as a yen at 0.007813, so the rule starts at 1. An order that writes such a millionth is refused rather than moved.
The books count the millionth, which is off by at most 0.0005 for a lot of 1,000.
