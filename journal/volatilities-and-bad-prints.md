# A volatility is a price, and a sudden gain must last

[One rule for doubt](one-rule-for-doubt.md) has since replaced what this says of bad prints.

## The problem

On an account of 100,000, with no fault:

- An option's price quadrupled, and 52,800 too much was approved, for 9.4 s. The feed sent volatilities as revisions of contracts, at most every 10 s.
- Each revision stopped the holders until their next run. With a model of 0.5 s a run, a change from 30% to 32% refused 60% of rich holders' orders.
- One print of 185 for a share of 622,000 reached a run, and made 700,000 of room.

## Volatilities

A shorter interval mends the first fault and worsens the second. So a volatility is now its option's tick, and the step, the interval and the
feed's revisions are gone.

A run is given the live volatilities, and its record lists those that differ from the contracts' among its prices, under the option's id. A holding
keeps it in four bytes that were zero, and zero stands for the contract's, so stored records open unchanged. A valuation takes the change since
the run from the room exactly. Between valuations the bound is `0.4 x strike x sqrt(years) x 1.25` a unit, which is the most that Black's formula
gives in any cell. It is loose far from the money, but it only decides when to value again, and it is not read until some volatility has changed.

To decide who needs a look, each batch's largest change is summed. That only grows, so on a busy surface looks come more often than they need to. A copy
of every volatility for each class would be exact, but there may be a million. The cost has not been measured on a real surface.

That sum means nothing to the next leader, which took it as zero. With a gateway cut off or a drop copy stalled, a volatility that doubled before a
failover was forgotten until the gateway was reclaimed or the fill booked, a second or more. `UnbookedFill` has a test for each.

| Option | Why not |
| --- | --- |
| A new leader assumes the largest change | Every failover would stop all accounts that have budget on a gateway not yet heard. |
| It counts from the contracts' volatilities | The same, once any option has drifted from its contract's by 3%. |
| **Journal the volatilities that have moved, and the sum since the oldest unseen order** | Chosen. It costs a pass over the options at most each 400 ms, and only while some move. |

## Gains

| Option | Why not |
| --- | --- |
| Stop a stock that jumps, and its holders, as for a split in the night | A real takeover would shut out everyone who holds one share. |
| Run each account at the old price or the new, whichever is worse for it | Shares bought after a real jump would show a loss, which can make a deficit and cancel orders. |
| **Give an account that gains no run while the price is in doubt** | Chosen. Rooms take in losses without a run, so only the gain waits. |

Fills since the run are valued at present prices, so what they seem to gain is withheld too. The first version took that from the room by
which deficits are judged, and the audit called it leaked budget. It now counts as a cost of prices. A gain under 1% of equity holds up no run, or a market maker would seldom have one.

A new leader starts from the contracts' opening prices and [the last leader's beliefs](bugs/print-makes-room.md), and begins the wait again. An account's first run, and its run after a
change of contracts, wait too, and the account is refused meanwhile. Running it at the believed price would stop nobody, but a new leader may believe a
price that is months old, and the false deficit would cancel orders. That was not built.

## Deficits

A bid for 10 at 95 stayed open in a deficit with the stock at 66. Two causes were reproduced. It closed a short holding, and such orders were spared
at any price; now only up to the holding's value in the fullest scenario. Or the account's worst scenario was none of the four that gateways report
on. Taking what loses in all four to lose there missed an ordinary purchase beside a long and a short holding. Cancelling every order that closes nothing would
also cancel the hedges that a deficit lets pass. So a gateway reports on that fifth scenario, only for an account in deficit.

An account at 97% of its room, whose price moved by up to 10% and in most cases came back, was neither blocked nor had an order cancelled. It can be refused for a while, as a hold
is never below its token's charge. So the proof of a block discounts 1%, where it took 2% while holds were padded.
