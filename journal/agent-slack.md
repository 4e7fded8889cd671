# Giving the agents slack

## The problem

With 60 gateways, the agents filled their nine cores even at `peak`. One that is late makes every shard's word late, and is a blind spot for its accounts.

Figures are from 32-core AMD virtual machines at full size, in single runs of 5 or 6 s on seed 7201. Their hosts were noisy: an empty check was late for 1 to 8% of its orders.
Shares of time are from samples at 299 Hz.

## Questions for a 32-core machine

1. Where does an agent's time go, and which term of the guard refuses?
2. Why do single turns take 50 to 100 ms?
3. What do fewer turns gain while cores are short?
4. Does an agent that leaves a crowded core, or takes shorter turns, make the slowest word younger?

## Where the time went

| Share of the agents' CPU | `peak` | `day` |
| --- | --- | --- |
| Taking in terms, stops and budgets | 11% | 16% |
| of which a hash map of early stops | 3.4% | 5.0% |
| Prices | 11% | 10% |
| The kernel | 9.5% | 7% |
| Sweeps | 2% | 9% |

The rest is orders, and no function has 4%. On `day`, by the dearest term of each refusal for prices: the swing on unseen orders 69%, stops 13%, holdings 12%, and the guess for a late agent 6%.
The old labels had put over half on the late agent.

**In a shock's first 100 ms, 42% of the agents' CPU was page faults,** and 14% in the next 300. A fresh page costs these machines up to 7 ms a MiB.

**The long turns were spent waiting for a core.** Turns of about 30 ms had run for 1 or 2 and been queued for the rest. Within one 200 ms, some of the nine cores were full
while others gave a third of their time to risk runs. Only 9% of an agent's successive samples were on different cores.

## The limit

Seven processes took turns on four cores of such a machine, and after each sleep touched 200 lines of a table on huge pages:

| Lines | ns each |
| --- | --- |
| Each in its own 4 KB | 36, and 39 without prefetching |
| Two or four to each 4 KB | 19; 13 |
| Each in its own 4 KB, but all within 2 MB | 16 |

So a cold page costs about 35 ns though the guest's page is huge, presumably because the host's is not. An order and its cancel touch about 12 such pages and 25 further lines, by count.
That is 0.8 us, against about 2 measured at `peak`, so orders alone need 1.6 cores however few the instructions. Putting an account's three tables on one page would save about 2%.

## What was changed

| Change | By itself |
| --- | --- |
| An early stop lies in its account's line on the Board | The map's 3 to 5% are gone. |
| Memory for tallies and gap lines is taken for half of the accounts, not an eighth, and for a flood of reports. The log of traces no longer doubles on all nodes at once. | Not timed apart. It costs a gateway of 12,000 accounts about 20 MB. |
| A turn takes at most 768 reports | A shock had 60,000 cancels reach one gateway in a turn. |
| An account with over 16 orders, whose budget nobody wants, marks one again only after 0.08 strides. It was 0.01, and in debt any move. | See below. |

## Marking again, and sweeps

These are on simulated time: a twentieth of the firm for 4 s, with agents' turns 2 to 4 ms apart and leaders' 2 to 6, and a turn's quota of marks scaled to that. Single runs.

| Thousands marked again; valid orders denied | `day` 7203 | `day` 7206 | `full` 7202 | `shock` 7204 |
| --- | --- | --- | --- | --- |
| Before | 204; 3,405 | 239; 8,064 | 189; 1,454 | 92; 871 |
| After 0.08 strides | 102; 3,552 | 185; 7,626 | 129; 1,243 | 49; 890 |
| Never, for large accounts | 86; 3,346 | 142; 7,781 | 116; 1,730 | 34; 1,062 |

Those trials also gave the 0.08 to wanted accounts that were not in debt. The product keeps 0.01 for them.

With such prompt nodes `day` 7201 denied only 1%, and nine in ten of those for the guess while an agent was late. So the protocol works if nodes have slack.

## Tried, and not kept

Denied per thousand at full size, in runs of 5 s, in turn on a quiet 32-core machine. Leaders' turns took 8 to 13 ms on `day`, which hid much.

| | `day` 7211 | `day` 7213 | `shock` 7212 | Agents' cores | Time between turns, p99 |
| --- | --- | --- | --- | --- | --- |
| None of these | 401 | 323 | 155 | 8.0 to 8.2 | 10 to 13 ms |
| [Leaving a crowded core](../experiments/core_hopping.patch) | 528 | 335 | 142 | 7.9 to 8.0 | 13 to 16 |
| That, and turns of 192 records for 512 | 441 | 332 | 137 | 8.0 to 8.1 | 10 to 13 |
| That, and [turns 2 ms apart while it is kept waiting](../experiments/longer_rests.patch) | 481 | 337 | 98 | 7.8 to 7.9 | 13 to 14 |

Longer rests alone took `peak` from 6.8 cores to 6.4 and `day` from 8.1 to 7.8, in single runs on a noisy host. They add up to 0.8 ms to the way from a debt on one gateway
to its stop on another, and the 5 ms bound has no room for that. One more run with them refused nearly everything, with every role slow from its start. It was not explained.

[Larger reserves](../experiments/larger_reserves.patch) for accounts with 64 orders or more cut the rows swept by 42 to 71% on simulated time, or about 2.5% of an agent on `day`.
But the guard can't count a reserve as free, so `shock` had 814 refusals for prices where it had 350. With a lender 4 ms away, such reserves for all accounts cost 4 to 11% more for budget.

Settling a purse only when it has changed much was not built. An earlier trial gained 3% at `peak` and nothing on `day`, for a third state of each purse.

The swing on unseen orders can't be made tighter for a roomy account in the gateway: it knows nothing of the names that others have traded. Smaller leases do that.
Leaving a gateway's own budget out of the unseen orders was not built. On simulated time it gained 4% on `day` and `full` and lost 2% on `shock`, for one more number that the check must trust.

## Wrong guesses

- That uneven cores made the slowest agent. Moving changed neither the waits nor what the risk runs got.
- That shorter slices of the ring would shorten the time between prices. An agent mostly waits for the others' turns, not for its own.
- That one design would halve the cost. Every candidate came to 2 to 5%.

## What is left

The agents still fill their cores on `day`. Sweeps (9%), tallies (10%) and prices (10%) are the largest parts, and none grows less than the orders or the ticks do.

The share of page faults in a shock was not sampled again after the change. A count of them then, with memory for every account's tally, found none for tallies, gap lines or traces.
About 26,000 were left in a run of `shock`, nearly all in buffers that grow: the pipes, the journal's entries and decoded reports. The shock's longest turns still ran for 6 ms and were queued for 43.
