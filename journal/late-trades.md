# Trades that come after a load, a split or an account's replacement

## The problem

A load replaces the positions with the clearer's. A trade or bust from before it, reported after it, then counts twice. The adapter had to tell such reports, but nobody told it of a load. It guessed
from four signs: a flag that shard 0 showed only until `open-day`, a new opening price, a new date, and whether a tool had asked it for rest. Each fix added a sign
([one](bugs/load-doubles-late-trade.md), [two](bugs/night-trade-after-logon.md), [three](bugs/bust-after-unseen-load.md)). Four wrong answers were left:

| | was booked as |
| --- | --- |
| A bust, after a load that changed no price and was followed by `open-day` within 0.1 s | undone twice |
| A trade with no time, date or PossResend | new |
| A trade of the evening after a `split`, reported the next morning | in the new shares |
| A replaced account's trade, once its name had been given again | the new account's |

## Options

| | |
| --- | --- |
| More signs | A night with a load and one with an expiry look the same from outside. |
| The ledger judges each fill | It would need every trade's time and every bust's trade, and could not hold a report for `venue dismiss`. |
| The adapter books nothing from a tool's question until the load | A load that stops for `--confirm` never comes, so this needs a timeout, and that is a guess too. |
| **Shard 0 states its cutoffs** | Chosen. |

## The choice

Shard 0 keeps the edition, time and first later date of its last load, and of each split and replaced account since. They follow from its commands, and come with the reference data. A split's time moves to
the next `open-day`. The adapter books a new trade only if something proves it later:

- its TransactTime, or with none its TradeDate;
- its order was placed after the cutoff;
- its order rested through the load, and a status has since shown a count that agrees with the books. The adapter asks for one.

The last was added when the first two alone held every fill of a resting order at a venue that gives no times.

The adapter hears of a cutoff up to 0.1 s late, or later if it is cut off, and a load is worked out from books that were read before that. So it keeps what it has booked since a tool found rest, and for a second otherwise.
If a cutoff covers one of those, it holds a notice, which stops the account. It can't take the trade back, as the load may have read the books with it or without it.

A replaced account's late trade has no account left to be booked for, so no rule can book it. It is now always listed as held, where the journal alone had it if the adapter had yet to hear.

## What it costs

- At a venue that gives neither TransactTime nor TradeDate, every outside trade after a cluster's first load is held. Ending that after a day would have been one more guess.
- Times are in whole seconds, so a trade in the very second of a load is [held](bugs/trade-in-the-second-of-a-load.md).
- The former rule stays in `broker/v5_nights.h`, only to replay the inputs that follow older books.
