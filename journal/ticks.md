# A tick for each contract

## The problem

An adapter had one `price_step`. A trial as a futures broker sent market buys: ES left at 6080.2, off its grid. With a step of 0.25, sterling at 1.30 left at 1.25, and yen at 0.
One collar charged 100 SOFR lots 288,011, against 48,011 with a limit. And 0.0066675, a normal yen price, was refused on the way in and held on the way back.

## Who rounds

The check does, as it alone knows the market. An adapter may only round inwards, which can pass the market or reach zero. The check may round outwards, and charge for that.
Its client is then told the very limit that leaves. The instrument's cache line had three bytes to spare, so the tick is one byte: a power of ten and one of twelve multiples.

Contracts with no tick keep the adapter's step, which now gives way if it is over 1% of the price.

## A seventh decimal

| Option | Verdict |
| --- | --- |
| Finer units everywhere | Every stored format and every client would change. |
| Keep such a contract in a larger unit, and convert at the edges | The core would be untouched. But a report has no instrument, and an edge that forgot would be wrong a hundredfold in silence. |
| Let a millionth stand in, as for [256ths](trail.md#treasury-prices) | A yen has two prices for each millionth. |
| A remainder beside the price | Seven structs on the main job's path would grow. |
| **A range of `Price` that no order could use** | Chosen. Text, Python and `to_double` convert with no context, and no format changes. |

Its cost is that `Price::micros` is no longer a number to count with. About 25 places did, and now go through three functions. One that is missed sees 5e12, which the seeds with ticks show at once.
A program meets such a price only in a contract with so fine a tick: the check blocks any other, and an adapter rounds it as before.

Marks stay in millionths, as a tick on the wire has 43 bits for its price. That is 6.25 on a yen lot whose margin is 3,300. A load's cash is off by as much.

A cluster that an earlier release founded may have had a column named `tick`, which was skipped. A pin keeps it skipped.
