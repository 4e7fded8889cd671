# Options that settle at the next morning's prices

## The problem

An outside test was short ten 5,000 calls on an index that closed at 4,990 and opened at 5,300. Everything settled at the close, so they lapsed: the account had 506,775 for 206,775.

## Options

| What they end at | Why not |
| --- | --- |
| The close | The bug. |
| The feed's first price of the day | An index's first print is mostly yesterday's closes, and the exchange's figure comes from each stock's own opening trade. |
| Nothing until the night's load; meanwhile they follow the index | If it opens at 5,300 and is back at 4,990 by noon, the 300,000 can be spent again. |
| The worst price since the close | Safe, but a second kind of range in every valuation, for one morning a month. |
| A price that somebody states, and holders wait for it | Chosen. |

`settlement_time` takes two bits of a contract that were zero. `expire` is an ordinary change of books, so no stored format changed. The wait is the one that a split's holders have.

Files without the column can't say which kind they mean. If the feed has already moved so far from the close that an equity would jump, the day's start asks. Usually it has not, so
that is only a net: the column is the fix.

**Cost.** Every holder is refused from the open until the price is given, even for an option far from the money. An estimate may be given at once.

Tests: `Morning.*`.
