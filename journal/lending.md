# Asking within the deadline

## The problem

On `day`, most denied orders had their room on another gateway. With unlimited CPU, in simulated time, 50,000 to 62,000
orders per million were still denied, nearly all for that reason. A burst of hundreds of orders comes to one gateway in a
millisecond or two, and levelling takes three or more. [No split made ahead](fragmentation.md) can know where.

## The design, and why

| Question | Choice | What lost, and why |
| --- | --- | --- |
| Where does the lender live? | A second thread of each leader | A node of its own needs its own election, lease and recovery. The leader's thread takes turns of up to milliseconds. |
| What is a loan at the gateway? | Leave to overdraw, which only the check thread knows of | As budget, it would reach the Board twice, by datagram and by update, from two threads, and a new session would have to fence both at once. Debts were already reported, recovered and paid. |
| What does the lender remember? | Only each gateway's last ask | Running totals for each gateway and account would have to survive a change of leader. A lost reply just becomes an unused grant. |
| When may an allotment be lent? | Once it is saved | Lending returned budget at once would save a sync. But a successor could then free nothing at all while one gateway was silent. |

These four were decided by reasoning, and the losers were not built. Nor was forwarding a tight account's orders to one owner.

## What each part gains

Simulated time, 60 gateways, a tenth of the firm, a loan's round trip 15 us, one seed each:
`experiment_storms --workload W --gateways 60 --accounts 1200 --rate 200000 --tick-rate 50000 --risk-cores 2 --round-trip-us 100`.
Denied, and asked, per million. These seeds were tuned to.

| The lender keeps | `peak`, seed 5 | `day`, seed 22 |
| --- | --- | --- |
| nothing: no lender | 2,860; 0 | 62,241; 0 |
| what the old split leaves over | 1,536; 2,712 | 34,008; 19,735 |
| 15%, and all up to 0.3 large orders | 324; 4,285 | 14,394; 21,818 |
| 30% | 487; 4,022 | 12,154; 17,600 |
| 30%, and all up to half a large order | 218; 5,926 | 13,070; 24,963 |
| 60%, and all up to three large orders | 196; 10,785 | 10,408; 37,528 |
| **30%, all up to three mean orders, and 65% after a burst** | 256; 5,829 | 10,958; 22,325 |

The last has nearly the fewest denials for 60% of the asks. How soon gateways return a surplus (at 1 to 8 times their target)
and how much is allotted beyond the ceiling made no difference that one seed could show.

On real processes, 60 gateways on one 32-core machine, 6 s runs. Missed per million, without and with the lender. Each row
is one host, and the rows differ in other changes too, so compare only along a row.

| Build | `peak` | `day`, seeds 21, 22, 23 | An answer that asked, p50 |
| --- | --- | --- | --- |
| UDP, 60% with the lender | 20,402 to 44,277; 19,598 to 34,336; 14,713 to 30,856 | 160,176 to 102,120; 232,795 to 328,762; 299,241 to 362,336 | 57 to 67 us |
| Shared memory, and loans that bear a move | 32,533 to 99,478 | 236,369 to 272,632 | 63 to 67 us |
| The smaller share, and a shorter slow way | 37,832 to 39,340; 22,304 to 15,011; 16,500 to 17,990 | 243,344 to 124,309; 441,479 to 214,666; 297,522 to 196,780 | 47 to 57 us |

In the last row, orders denied at `peak` fell from 2,400-4,700 per million to 420-1,300, and those on another gateway on `day`
from 78,000-102,000 to 7,000-10,000. One pair of `shock` runs got worse, from 85,762 to 102,516, all of it in late answers.
With 12 gateways, each on its own core, `peak` went from 2,407 to 1,507, and an answer that asked took 20 us.

The shorter slow way was four changes, which were not measured apart: a sheet's cost stands for 100 us; waiting orders are
looked at only on a reply or a deadline; options' reliefs have a larger cache, and are skipped where there are no gaps; and
a lender keeps its core through a hop.

## Wrong guesses

- **That asks are nearly free.** Where seven check threads take turns on a core, a round takes about 24 us. An order waits half
  a round to be seen and a whole one for its reply, so about half of those that ask are late. Leaving 60% of the room with the
  lender doubled the misses at `peak`, although it halved the denials.
- **That the socket was the cost.** Shared memory alone did not help there. It is what lets a lone ask be in time: with four
  gateways, a first order after 10 ms of quiet took 46 to 51 us by UDP, and half were refused. With pings it takes 31 us by UDP
  and 21 to 24 through memory, and none is refused.
- **That a waiting check thread should keep its core.** The ask took 43 us in place of 63, and its neighbours were late instead.
  A second core for the lenders changed nothing.
- **That a report needs no term.** A first report that was held up until the same node led again passed for the gateway's
  word in the new term, and freed an allotment that was still lent. Neither Spin nor the simulator's seeds found it; reading did.
- The simulator did not catch a successor that frees its inheritance early until it killed leaders just after a loan on purpose.

One process for each core's gateways would remove the round. It was not done: gateways would share an address space, and the
yardstick would change with the design that it measures.

## What is left

With unlimited CPU, a few very busy and nearly full accounts make most of the remaining denials:

- A burst outruns the agent. Until its next turn each order counts at its whole charge, even where they offset.
- Only money is lent. Counted apart on 60 gateways, `tight`'s two busiest accounts lose 10% of their limits.
- Released budget takes about 3 ms to reach the lender: the gateway's tick (1.2 ms), the leader's (0.5 ms) and a sync. At a tenth
  of the size, `fragmentation`'s hot account turns its limit over in 45 ms, so that alone holds its yield near 0.93. A yield
  of 0.99 needs the whole way in under half a millisecond.

On one machine, the larger loss on `day` is CPU: the 60 agents fill their cores, fall behind the prices, and the guard then refuses.
Their profile is flat. The largest parts, about a tenth each, are pricing options, writing to pipes, and adding up by scenario.
