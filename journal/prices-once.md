# The upkeep of prices, done once

## The problem

With no orders, 60 agents took 3.4 cores. Each scanned every name for the largest move, the market's mean and the quiet names' medians, and all got the same answers.
On a wild day, marking open orders again cost more than taking them. And with 20 ms on every link, no gateway became ready.

## The feed surveys the market

The feed now works those answers out, and sends them with each batch. It alone sees every tick, so its swing also has the spikes that relays conflate away.
It keeps 24 marks, and each name that has ticked has a high and a low for each. When one more is needed, the mark goes whose loss ages its anchors least and adds the least swing.

The feed knows no editions. Three ways round that were weighed:

| Option | Outcome |
| --- | --- |
| Its own units, which each subscriber converts by the worst ratio | Not built. One split of ten for one would overstate every other name ten times. |
| Polling shard 0, as a firm's feed does for symbols | Not built. Every edition would stop trading until the next poll. |
| Each leader teaches it, through a relay | Chosen. A swing names its edition, and is infinite for any other. |

`experiment_price_traffic`, 500,000 ticks/s, in ms of CPU a second. The gateway's caches are emptied before each turn. One run each on a busy machine, at 228d3fc and then with this:

| | Gateway | Relay, for one subscriber | Feed | kB/s to a gateway |
| --- | --- | --- | --- | --- |
| 3,000 stocks | 13.3; 7.7 | 8.8; 5.5 | 23; 57 | 2,126; 2,611 |
| 8,000 stocks and 960,000 options | 48; 21 | 61; 8.2 | 117; 82 | 2,431; 2,908 |

The survey alone took the first gateway from 11.8 to 8.1, and the second from 47 to 40. The rest of the second's gain came with taking volatilities' swings from the feed too, and fetching options' lines ahead.
The relay's gain is a ring of recent changes, in place of a scan of blocks. Shards' words are prompt here. With late ones, the scans that the swing replaces were the largest single cost of an agent.

That leaves 9 us a turn, or 0.46 cores for 60 gateways, against a floor of about 2 us for the lines that must be written. Two thirds of it is two passes over the ticks, which are bound by instructions.
Fetching ahead in them, and finding slots by counting bits, gained nothing measurable for stocks. One pass, straight from the message to the board, is the next step.

| Not built | Why |
| --- | --- |
| Sending a gateway often only the names that it trades | Any order may be in any name, and must be charged at a price that is under 5 ms old. |
| Holding back small moves | Every charge would need a pad for them, and a place in the feed would no longer mean one set of prices. |
| One batch for each turn, and not two | It adds 0.6 ms to a bound of 5 that has nothing to spare. |

## Open orders

The guess was that large books' sweeps were the cost. Counting showed accounts with a few orders and nothing free. Each tick made a debt of cents, which the ledger paid, and then took back.
`experiment_storms --workload day --gateways 12 --tick-us 1200 --accounts 1200 --rate 40000 --tick-rate 100000 --seconds 10 --seed 3`, before loans by scenario, with 375,000 approvals:

| Each has the row above, but for the last three | Accounts marked again | Uplifts changed by sweeps | Reports of use a second | Missed per million |
| --- | --- | --- | --- | --- |
| Before | 643,000 | 651,000 | 51,500 | 46,400 |
| Classes a factor of two apart, and not four | 642,000 | 640,000 | 51,100 | 45,400 |
| An uplift that is about right stays | 640,000 | 566,000 | 50,400 | 46,500 |
| Pads, only where the budget has room for them | 334,000 | 272,000 | 43,800 | 45,500 |
| Pads of four times the last move, even into debt | 87,000 | 103,000 | 25,100 | 45,400 |
| That, but none while an account is stopped or watched: **chosen** | not counted | not counted | 35,300 | 45,600 |

The row before the last blocked valid orders: a padded order was not marked again when its price came back, and its old need proved the account full. It now proves only the least that it may need.

With loans by scenario, pads take the reports from 58,800 to 44,200 on that day, and denials stay the same. On four seeds of `full` they save 23 to 34% of the reports, and cost from -90 to 390 more denials per million.
Simulated time has unlimited CPU, so it shows that cost and not the gain.

A volatility's tick once made a gateway walk the orders of every account with options. Now it does so only if that option has had an order since its last tick.

## Slow links

With no common clock, a proof is as old as the round trips of both hops: 40 ms, and 44.6 with the pace. Comparing clocks with the feed would give 30. Following the feed itself gives 21.6, and needed no new message.
A subscriber does so only while its relays answer slowly, so a healthy cluster never burdens the feed.
