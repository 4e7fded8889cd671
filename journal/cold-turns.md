# Cold turns, and what made a shard's word late

## The problem

With the [45 ms bound for being blind](one-bound-for-blindness.md), lateness inside the cluster became refusals: `day` denied 340,000 per million, where the
release denied 125,000. Counters for each kind of `price_move` showed that three quarters were for an overdue word. That stayed so when the agents got 15 cores
and not 10, so their CPU was not the whole cause.

A word is overdue when a chain takes over 45 ms: the slowest gateway's report (up to `price_grace`, 15 ms), the leader's turns, and the turn of the gateway that
hears the word. Most busy accounts have leased nearly all of their room: 97% of the open orders on `day` were in accounts with an allowance under a tenth of what
they had out. For those, overdue means refused.

All figures here are from a 32-core virtual machine with AVX-512, whose speed drifted by a third within an hour. They are single runs at 60 gateways and 2M
orders/s, and CPU is from samples. [Performance](../docs/performance.md) has the whole change, run in turn with the release.

## The roofline

| Measured on that machine | |
| --- | --- |
| A miss beyond the core's own 1 MB, alone | 155 to 230 ns, and 390 on small pages |
| A line that another core has written | 200 to 400 ns |
| A miss among 8; among 32; among 64 | 34; 13; 8 ns |
| A line of a long array | 4 ns |

Six agents take turns on each core, and each turn reads some 400 KB, so every turn starts cold. A turn has about 40 orders, 40 reports and 600 ticks.

| Work | Lines | Instructions | Floor | Sampled, before and after |
| --- | --- | --- | --- | --- |
| An order and its cancel | 25 | about 2,500, estimated | 0.3 us for memory; 0.6 us at 4 instructions a nanosecond | about 2.0 us, 1.8 |
| A turn's prices | 1,700 | | 7 us | 21 us |
| A row of a sweep | 0.4 | 15, then 8 | 1.5 ns | 4.7 ns, 4 |

The instructions are scaled from callgrind on the simulator, which counted 4,800 for each order with prices and start-up. So the floor for sixty agents is about 2.5 cores at `peak`, and only if no instruction waited.

## What each change gave

| Change | By itself |
| --- | --- |
| Reports from all exchanges in one batch, and every line of a batch asked for in stages; messages decoded into kept memory; rows, tallies and sheets from arenas on huge pages | Agents at `peak`: 8.2 cores to 7.7. Huge pages for the whole heap alone gave 0.3. |
| A pipe was written with `std::ranges::copy`, which g++ 12 turns into a loop over single bytes if the source is const. Now `std::copy_n`. | 0.2 cores of the agents', 0.08 of the leaders' and 0.1 of the relays' |
| A word's age is counted from the batch of prices that it names, not from the agent's last copy before that | It takes a whole turn of the agent, 3 to 20 ms, off the chain. Not measured apart. |
| A debt within an account's leeway needs no review | Reviews for debts on `day`: 210,000 a second to 105,000 |
| `[cpus] leader`: a ledger moves to cores of its own while it leads. Standbys wake once a tick, not for each message. | A leader's longest turn in 200 ms: 20 ms to 9 on average, and 61 to 18 at worst |
| A sweep takes four rows at a time | About a sixth of its time. It waits for memory. |
| An agent with long turns sweeps in every other | Rows swept in overload: a quarter fewer |
| Long lists of terms are applied in batches. Only the first 128 had been fetched ahead. | They took 1.3 cores in the announcement of `full`. Not measured after. |
| A refusal prices no option unless it is news for the ledger | Pricing took 0.35 cores there. Not measured after. |
| Orders are marked again once that frees 70% of what is free, not 25%, and a counted account reserves a quarter, not an eighth | With a longer rest for terms, which was not kept, and a root for a power in the split. In turn on three days: 14, 32 and 11% fewer denied. |
| `Gateway::expect`, with which the bench names an order that is already waiting | Not measured apart. It belongs to the caller's loop, and the release has none. |

With the first six, in turn on a slow hour, `day` (seed 31, 10 s) denied 170,000 per million against 477,000.

**The leaders' stalls** were found by sampling the centre's cores. A leader waited 10 to 34 ms while standbys, relays and the feed, which each woke some 5,000
times a second, took turns on its core. Two other cores were idle meanwhile. A leader never sleeps, so the scheduler served it last.

## Tried, and not kept

| Idea | Result |
| --- | --- |
| Pinning each agent to one core | 7.9 cores against 8.2, and more denied, as no core could help another. |
| A tick of 2 ms for 1.2 | 7.4 against 8.1. Most of the cost is for each order, and it would spend the 5 ms reaction. |
| Easing terms after 750 ms, not 250 | A roomy account went a second without its allowance, and was refused while its ledgers were held up. |
| Still fewer marks, and tallies worked out half as often | In turn on three days: 10% fewer denied, 18% more, and 4% fewer. |
| Link-time optimisation | Nothing beyond the noise. |
| Leasing at most 65% of the spare, so that busy accounts have an allowance | Orders with none fell from 43% to 15%, but the allowances were too small to bear a late word. A tenth fewer were held for prices, and half as many again were `budget_elsewhere`. |
| Weighting each name by its own recent steps, so that noisy names call for fewer sweeps | Replayed on the ticks: the worst step fell 2.3 times and the mean weight rose 1.8 times. On `day` an ordinary name moves 0.7% of its range in each sweep, so sweeps are inherent. |

## Wrong guesses

- That prefetching was spent. It was too narrow: ten reports at a time, in five stages that each waited.
- That wide batches would then halve the agents' cost. They took 6%. The profile stayed flat, since the instructions themselves take over a third of the time.
- `perf report --comm` with a sort by symbol alone adds up all processes. That first blamed the agents for the check threads' clock.
- Sampling at 2 kHz tripled `late_ppm`, and a counter that read the Board from the sweep cost half a core. Figures for missed orders need a run with neither.

## What is left

- In an announcement that triples the orders, the agents need about 14 cores and have 10. They fall 15 ms behind and become blind spots. That stops
  thousands of accounts, and all sixty agents must apply each stop, so overload still feeds itself.
- Four in five orders on `day` are counted by scenario, which doubles their cost. An account that has been counted once gives back the budget that this frees, and so stays counted.
