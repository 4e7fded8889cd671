# Kinds of order, at no cost to plain ones

## The problem

Only day limit and market orders could be sent. The other kinds need up to 16 bytes more: a stop price, a displayed
quantity and three small fields. An order's records were full: 88 bytes in the ring and 72 to the exchange, both in
released formats, and both copied millions of times a second.

## Where the 16 bytes go

| option | a plain order pays | released data |
| --- | --- | --- |
| Widen each record | 18% more in the ring, 22% more to the exchange | rings and the exchange's stored inputs need a migration |
| Use spare bits, with one number for either the stop or the display | nothing | opens as it is, but a stop can't be an iceberg, and the ring has no spare 8 bytes |
| Put the handling beside the order (chosen) | one test of two words | opens as it is |

In the ring it is the next record, committed with its order. It comes after it because the tail may pass any
saved record: one in front could be overwritten while its order still waits to be salvaged. In the journal it adds 6 bytes to
an immediate-or-cancel order. To the exchange it is a second list in the batch, which costs 4 bytes when it is empty.

`Order` itself had to grow, from 104 to 120 bytes. As a separate argument the handling would be lost by any client that
sends an order from `on_lost` again, and a stop would become a market order. The three calls that take an `Order` are
also exported under their old names, so programs need no rebuilding.

We checked 20 million plain orders of one account against a board that was set by hand, before and after. Callgrind counted 807
and 819 instructions for each. The best batch in each of seven runs took 49 to 65 ns an order before and 49 to 67 after, at a load average
of 170, which can't show so small a difference. A plain order's journal record is byte for byte the same.

## Charging a stop

A stop with no limit can trade at any price, so no charge is sound for it. It gets a limit one collar beyond its stop, as
futures exchanges give theirs. It is then a limit order in every book, and the gateway, the ledger and the audit needed no
new rule.

We could charge it only once it is reached, but the exchange doesn't ask us then. We could leave out the distance from
the market to the stop, which is no loss by the time that it trades. But the proof that open orders fit the limit assumes that
any of them may fill now. The cost is that a stop 10% away on a stock with a 12% scan range holds nearly twice the charge of
an order at the market.

## A closed day with open orders

Loads, splits and expiries waited until a shard had no exposure from open orders, which one good-till-cancelled order prevents
for ever. Shards know only sums. To tell the kinds apart they would need a count in every gateway's report, and a
mark on every adopted order in a stored format. The exchanges already know, so the command asks them, once the last approval
has had time to arrive or expire. A cluster with no such order doesn't ask.
