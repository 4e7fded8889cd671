# The gateway's two threads

Two targets were missed. A check took 261 ns at the median against 150, and one gateway alone could not
carry 4M orders/s. The first is now met. **The second is still missed:** a gateway holds 3M, and falls
behind at 4M within two seconds.

The machine is a 32-core AMD EPYC virtual machine with no hardware counters, so profiles are timer
samples. The same loop can take half as long again on another core or a minute later. Figures that are
compared were run alternately, and several runs had other work beside them, as noted.

## The check

Samples in the check fell on two instructions: the first load from the account's line, and the first
from the instrument's. Together they were about half of its time outside the clock. Next came copies of the answer
and the ring record. A wide load of fields that were just written one by one can't be forwarded, and
waits until every earlier store has reached the cache. We had suspected option pricing, but the check
prices nothing: it reads a quote.

So the check now asks for both lines first, fetches the ring and the answer memory for writing, and
builds the record and the answer in place. That left the two misses. The agent takes a line whenever
it posts a release, and 264 bytes of records for each order stream through a 1 MiB cache. Nobody knows
the next order, but `poll()` runs about a hundred times between two, so it can fetch lines again
(`gateway/warmer.h`). With `peak --gateways 12 --seconds 1`, twice, on a busy machine:

| `check_ns` | p50 | p99 |
| --- | --- | --- |
| Before | 200; 250 | 571; 651 |
| Fetched early and built in place | 160; 230 | 683; 663 |
| `poll()` also fetches the lines of the last 1,024 orders | 151; 160 | 461; 583 |
| ... and every account and instrument in turn | 150; 150 | 431; 491 |
| ... and only every instrument in turn (chosen) | 140; 140 | 421; 501 |

The warming is the library's and not the bench's, so any caller that polls while idle has it. One that
sleeps between orders gets the second row. With 60 gateways, where five check threads share a cache, we
feared that it would only push a neighbour's lines out. It cut p50 in three pairs of three (271 to 210,
341 to 261, 351 to 281), and moved `late_ppm` both ways by less than the floor moved.

On a quiet machine, `peak --gateways 12 --seconds 5`:

| | Seed | p50 | p99 | p99.9 | `late_ppm` | `floor_late_ppm` |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 1 | 190 | 651 | 1,087 | 3,480 | 924 |
| After | 1 | 140 | 491 | 863 | 2,278 | 490 |
| | 2 | 140 | 471 | 811 | 1,791 | 984 |
| | 3 | 130 | 461 | 791 | 1,575 | 1,257 |

The old code's 190 is well under the 261 that it gave on another day, so the 150 may not hold on a
slower one. Two clock readings, the check's and the bench's, are about 60 ns of the figure.

`late_ppm` is within twice the floor in two runs of three. The worst burst no longer queues for
milliseconds (p99.9 from arrival fell from 3.4 ms to 70 us), and the late answers that remain are
spread evenly over the run. They look like the host's: three threads that only read the clock, on cores
of their own during such a run, would have been late for 185 to 9,125 per million in a second. The floor
is measured at another time than the run, so the ratio of the two is mostly noise.

## The agent

### Finding an open order

At 4M orders/s, a window of the last 2^19 serials is 0.13 s long, and two orders in three outlived it
and went to a hash map. `experiments/gateway_costs` adds, finds and erases 24M serials with `peak`'s
lifetimes:

| Table | ns for each order, three runs |
| --- | --- |
| Hash map | 150; 152; 137 |
| Fixed window, then the hash map | 107; 102; 103 |
| A window of pages, as long as eight cells for each open order (chosen) | 17; 17; 13 |

A cell is four bytes, since the position says the serial. The length follows the number of open orders,
so a quiet gateway pays little, and one order that rests all day pins nothing. The exchange uses it too.

Keeping the orders themselves in the window would save one more miss. It was not built: orders would
move during a sweep, which must not miss one.

### The rest

The same program, before and after, five times in turn on one core:

| Part | Change | Before | After |
| --- | --- | --- | --- |
| Journal record, ns | A number's bytes are made with masks, not a loop. The format is the same. | 29 to 31 | 19 to 24 |
| Quotes in a 5% fall, ms | After two exits on one side, the next band is placed ahead of the price: 32,382 quotes for 42,929. A tick inside all bands costs two comparisons. | 5.8 to 7.5 | 3.7 to 5.2 |
| Sweep, ns an order | An open order is 32 bytes, not 64. Pricing and comparing are separate loops. | 13 to 16 | 8 to 12 |

A wider band for options in a fast market would save more, but overcharges just when budget is
scarcest. Leading keeps the width, and so the bound.

Reports and new orders now alternate in small batches, so that a freed place is used again while it is
in the cache. The agent also takes memory for two open orders for each ring record at its start.

### One gateway

`peak --gateways 1`, on a quiet machine unless it says otherwise:

| Step | Rate, seconds | Denied per million | `saved_us` p50, p99, in ms |
| --- | --- | --- | --- |
| Before | 4M, 4 | 218,535 | 344, 1,082 |
| The window, the journal's numbers, prefetching; profiled, other work beside | 4M, 4 | 306,116 | 700, 1,460 |
| Orders of 32 bytes, taken ahead; the same | 4M, 3 | 152,006 | 112, 1,124 |
| The window on huge pages; alternating; profiled, two runs | 4M, 3 | 103,645; 35,579 | 20, 1,544; 4, 608 |
| The same, seeds 1 and 2 | 4M, 4 | 80,203; 127,277 | 16, 1,032; 150, 810 |
| The same | 3M, 4 | 6,517 | 2.6, 7.9 |

An order now costs the agent about 210 to 250 ns, kernel included, so at 4M it has nothing left to
catch up with after a spike. What it spends is spread thinly: in its first seconds about a tenth each
on the journal's records, on waking its peers, on misses for ended orders, and on copying messages.

Once it is behind, up to half of its time goes to the kernel zeroing pages for socket buffers. This
virtual machine gives free memory back to its host, and the likely cause is that those pages must be
faulted in there again; we could not confirm it from inside. The next steps would be fewer bytes for
each order to the exchange (72 now), or a second thread for the exchange connections.

At these rates the bench's own loop, with three clock readings and a history record for each order, is
also too slow for the spikes, so 23% of answers were late at 3M and 64% at 4M.

## What failed

- The first alternation read two new orders for each report, with no bound. Under a backlog such turns
  can only grow. One run of it refused 391,211 orders for stale prices, though on a very busy machine
  that may have been the cause. Every record now counts toward one allowance for the turn.
- Prefetching gained less than it promised. The samples just moved from the loads to the prefetch
  instructions, which suggests that the wait is for the page tables and not for the data.
- Two of those prefetches were never in the binary. g++ 12 takes a function that only prefetches for pure, and
  drops the calls. With them restored, three alternating pairs of `peak` missed 19,355, 31,072 and 24,587, against
  24,997, 20,373 and 28,650: no difference that the host's noise lets through.
- Writing the sweep without branches changed nothing: the compiler put them back. Two loops worked.
- A first comparison showed the journal at 39 ns before and 20 after. The two ran minutes apart, and
  half of that gain was the machine.
