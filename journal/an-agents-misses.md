# What an agent waits for in memory

## The problem

At `peak` the 60 agents took 6.6 to 6.9 of their nine cores on a quiet 32-core virtual machine (AMD Zen 5), and 7.4 to 7.9 on a Zen 4. With 6,000 orders a second they still took 4.0,
though part of that is waking peers that have gone to sleep. The targets were 5 at `peak` and 6.5 on `day`.

## Questions for a 32-core machine

1. At full size, where do the samples of agents and check threads fall, by function and by instruction?
2. Sixty processes run the same code at sixty addresses. What does that cost?
3. What does each change below gain, and do agents gain by waking together, or by staying on one core?

## Where the samples fell

At `peak`, of 6.6 cores: 0.8 in the kernel, 0.9 on prefetch instructions, 0.3 on one load in the loop over ticks, and 0.3 in the bench's own meter of turns. The rest lay on 6,400 instructions in 184 pages of code.
The machine has no counters, so the causes come from small programs. Seven processes took turns on a core, and after each sleep read 100 lines:

| ns a line | Each after the last | Prefetched in a tight loop |
| --- | --- | --- |
| The same lines every time, scattered over 8 MB of small pages | 63 | 11 |
| The same on huge pages | 37 | 6 |
| The same within 64 KB | 14 | |
| New lines every time, in 64 MB of huge pages | 273 | 26, or 11 with four to a page |

- **A prefetch that misses the TLB holds up retirement.** One that stands alone among other work overlaps with a few hundred instructions, and then costs most of a page walk. The old second stage fetched four orders ahead in just that way.
- **A prefetch that hits the TLB may be dropped.** Of 256 in a row, half were lost on Zen 5.

## What was changed

Builds were compared within one run at full size: each gateway ran one of them, by its number. Figures are what 60 such agents would take, on Zen 4, in single runs of seed 9201. Gateways' loads differ by 1 to 3%, so a smaller step proves nothing.

| Each row adds to the last | `peak` | `day` |
| --- | --- | --- |
| Before | 7.93 | 7.90 |
| The gateway's small objects lie together on huge pages. Page faults fell by half to two thirds. | 7.44 | 7.58 |
| An account's purse, book and spare room are one record. Both stages of prefetching are for a whole batch. Scenario cells lie in a slab, not a deque. | 7.23 | 7.39 |
| Ticks' prices are fetched first. The meter's rows lie together, which is a gain of the bench: about half of this step. | 6.92 | 6.74 |
| *Another run, on a crowded host:* all of those | 6.10 | 7.22 |
| Orders to mark again are chosen eight at a time. One walk with a table by slot serves leaps and doubts. | 5.92 | 7.02 |
| A turn's objects are fetched before its messages, and tallies before grants and reports | 5.84 | 6.99 |

| Measured by samples alone | Thousandths of a core |
| --- | --- |
| A sweep gathers prices with plain loads, and not with the instruction for it | 698 to 634 on `day` |
| Each tick waits in a queue of 16 while its price comes, in place of a loop of prefetches | 181 to 129 at `peak`, and 196 to 146 on `shock` |
| Fetching an order's lines once more, four orders ahead | 1,931 to 1,779 at `peak`, but 2,195 to 2,395 on `shock`, and untouched code differed by 4 to 5% in the same ways. It was not kept. |
| A pipe's outgoing lines are taken back as its input is read | 145 to 140: nothing. It was not kept. |

Orders in doubt are looked at 16 to a turn. They used to be looked at all at once, tens of thousands in one turn of a shock. That was not timed apart.

## Waking together

A bare sleep costs 13 to 21 us here. Each agent had its own timer, whose interrupt leaves the virtual machine and often lands in another agent's turn. Turns now fall due on a grid of a quarter tick, rounded down, so none comes later than before.
Seven bare sleepers on a core then took 9 and 12 us a turn, for 16 and 21. These are single runs at full size in turn, on Zen 4 hosts that stole up to 2.8 cores:

| | Own timers | The grid | Rounded to the nearest |
| --- | --- | --- | --- |
| `peak`: agents' cores | 6.59; 6.65 | 6.00; 5.92 | 5.99; 5.70 |
| Thousands of turns a second | 41; 44 | 44; 46 | 41; 38 |
| Time in the queue for a core, in cores | 8.0; 5.7 | **10.4; 8.8** | 9.5; 12.2 |
| `day` 9201 and 9205: thousands denied per million | 242; 209 | 163; 119 | 130; 130 |
| Thousands late | 99; 27 | 48; **45** | 42; 64 |
| `shock` 9203: denied; late | 37; 43 | 33; **44** | |

The agents filled their cores in all runs of the last three rows, and the hosts differed too much to prove a gain there. Agents that wake together wait for each other, but the p99 between two looks at prices did not rise.
Rounding to the nearest would stretch some intervals, for which the 5 ms bound has no room.

## The check

Check cores spend 85% of their time switching at `peak`, and about 45% in the worst half second of `shock`. There the guard's sum over an account's sheet was the product's largest part, at 0.5 cores.

| Change | Before, in thousandths of a core |
| --- | --- |
| The sum is kept for the rest of the agent's turn, as orders come in bursts of one account | 513 in that half second |
| A name's span has an address that needs no look-up, and an option's underlying is fetched one check ahead | 115 on `day` |
| An answer that has waited for a loan is found without a search | 19 on `day` |

A planted bug that kept the sum for good was not caught by two minutes of seeds, so only a unit test covers its end. The first row then took 141 in the same window of another run. The other two were not timed apart, and **no fall in late answers was shown.**

## Tried, and not kept

| Idea | Result |
| --- | --- |
| The same addresses in every process, by `setarch -R` | 6.91 and 6.57 cores became 6.32 and 6.04, and 4.0 became 3.1 with few orders. The likely cause is a branch predictor that the agents of a core can then share. The product could have some of it by linking at a fixed address, but would give up a defence for a gain that a gateway with its own machine never sees. |
| [Loads in place of a batch's prefetches](../experiments/loads_for_prefetches.patch), as those are never dropped | 20 and 22% more CPU, in two runs of six gateways on one core. What follows a load waits for it, and the later work got no cheaper. |
| Each agent on one core | 6.08 and 6.11 for 6.59 and 6.65, with no shorter waits. It is a plan of cores, and not a change of the product. |
| Other slices, or more timer slack | No clear change in the 13 to 21 us that a bare sleep costs |

| Not built | Why |
| --- | --- |
| Open orders in a ring by serial | It saves one miss of about twenty, and needs a second home for old orders. |
| Refreshing the ladders only every 5 ms | A rung is whole only once the gateway has all ticks up to its time, so an old one could be too low. |

## Wrong guesses

- That the order path had to be rebuilt. Its prefetches were already there, and most of what they cost is page walks of the host, which no layout removes for a random account and a random name.
- That prefetches were mostly being dropped. The small program showed that they can be, and the agent showed that it matters little.

## What is left

**Neither target is met.** In [the last timing](where-the-time-goes.md#one-order-and-the-cores), on another processor, agents took 6.9 cores at `peak`, and those of 3fc5d14 took 7.3. That is far less than the steps above add up to, and was not traced. On `day` the agents still take 7.3 to 7.8 cores. Time that is freed there goes to more turns and sweeps, and the risk runs keep 0.7 to 0.9 of the nine cores even while agents queue.

| Before the grid, on Zen 4, in cores | `peak` | `day`, its worst half second |
| --- | --- | --- |
| The kernel | 0.75 | 0.5 |
| Prefetches of the order path, which wait for page walks | 0.8 | 0.7 |
| Ticks and copies of prices, sixty times over | 0.5 | 0.4 |
| Sweeps, and choosing what to mark | 0.1 | 1.1 |

No other function has 5%. A turn reads about 5,000 lines by a rough count, and seven agents' turns do not fit in a core's own cache.
