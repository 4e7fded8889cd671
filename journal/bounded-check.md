# A check of bounded work, and an uplift for open orders

## The problem

On `day`, `check_ns` p99 was 4 to 80 us. The check summed sheets of any length and priced options in 27 cells, one call at a time. Agents filled their
cores, and about 3.4 of their 8.2 went to marking orders, pricing and tallies. Padding kept 4.2% of a limit from use.

## Options

| Part | Options | Choice |
| --- | --- | --- |
| Charges | Quotes with a band, kept by the agent; a table of each option's losses; working each out afresh | Afresh: about 10 ns for a stock and 150 for all of an option's cells, with the C library's vector `logf` and `erff`. A table costs two or three misses, and needs a band. |
| Open orders | [An alarm for each](../experiments/alarms/README.md); rows by account, swept into one uplift; rows by underlying | Rows by account. Rows by underlying were not built, and may suit wild days better. |
| A late word | The check sums any sheet; the agent sums all; the check up to a length | Up to 192 rows. With 32, the agents spent 0.4 to 1.0 cores on sheets. A norm of the move settles most long ones. |
| Prices and stops ahead of a backlog | A thread of their own; slices in the check thread's idle time | Neither was built. The agent's turn is bounded, and the check still guesses while it is held up. |

## What each change gave

Samples at 60 gateways and 2M orders/s, one run each, in cores. The 0.94 is from a machine with AVX-512, and the rest from ones with AVX2.

| Change | Before | After |
| --- | --- | --- |
| Option pricing in the agents, `day` | 0.94 | 0.25 |
| The tally's maximum, which had never been vectorised: a number that was captured by reference was loaded only sometimes | 0.71 | 0.09 |
| Sweeps at `peak`: six classes for four, a reserve of a quarter, prefetching, and pulled budgets, together | 0.73 | 0.18 |
| Spreading cells over scenarios with byte shuffles, agents and leaders on `day` | 0.57, 0.47 | 0.39, 0.21 |
| Sweeping at most every 2 ms | 0.85 | not sampled |

[Performance](../docs/performance.md) has the whole. The tail of the check is bounded, and far fewer answers are late on a wild day. **The agents did not get cheaper.** At `peak` they
take 8.4 cores where they took 7.2: relays now pass on every tick, which costs about 0.5, and each answer records the market price.

## The roofline

Estimates from the layout, at 100 ns a miss with about three in flight. The machines had no hardware counters.

| Work | Lines that miss | Floor | Sampled |
| --- | --- | --- | --- |
| A check | 3: account, instrument, price | 100 ns, with the clock | 500 ns where seven threads share a core |
| An order and its cancel, in the agent | about 22, and 40 more if the account counts by scenario | 0.8 us | about 2.5 us |
| A fill | a cancel's, and 2 | 0.4 us | not apart |
| A tick, on each gateway | 10 | 30 ns, if they are batched | 110 ns |
| A turn's sleep and pipes | | 5 us | about 20 us |

So two cores is the floor for the agents. Sixty of them take turns on nine, and find each table cold at every turn.

## Wrong guesses

- We expected the worst mover to leave most accounts unswept. On a wild day some name leaves every range in each turn, so sweeps cost 0.85 cores there, more than the
  alarms' scans did. They win in a shock and in room: nothing is padded while prices stand still.
- We expected a row to cost 1 ns. Cold, it cost 4 to 5.
- A look-up of doubles by AVX2 permutes was no faster than the scalar loop.
