# A gateway's cost, late answers, and one thread or two

## The problem

At `peak`, 60 agents took 8 cores, and 3.4 with no orders. That left nine for 60 check threads and one for the risk runs, and 28,000 answers per million were late.
The targets were 2.7 cores, 0.7 with no orders, 6,000 missed and 60 runs in 10 s. **None is met.**

Full-size figures are from a 32-core AMD EPYC virtual machine. Unless a range is given they are single runs of 4 s, at `be81efc4`. Shares of an agent's time are from samples on a
busy Intel machine, with six agents on one core at 33,000 orders/s each.

## Where an agent's time goes

| At `228d3fc`: 138 us a turn | Share |
| --- | --- |
| Open orders, claims and purses | 35% |
| Prices, of which passes over all names were half | 29% |
| Pipes, system calls and sleeping | 15% |
| The journal | 9% |
| Routing | 4% |

No function had over 7%. One gateway at 1M orders/s needs 0.4 us for an order and its report when it works in long batches, near the floor of 0.3. The same code takes 1.3 us in turns of 40 orders.
So the cost is still that of [starting cold](cold-turns.md).

| Change | By itself |
| --- | --- |
| The journal's records are filled in, and not cleared and built | From 8.8% of the agent to about 6% |
| A silent pipe is left to the poller, and a turn fetches only the peers that speak. It had fetched all 90 known nodes. | Some 400 cache lines a turn, by count. Not timed apart. |
| A central node that has just had input looks again by its timer, and doesn't ask to be woken | Not timed apart. It applies from 34 gateways on. |
| All of those, with the feed's survey and loans by scenario | Agents at `peak`: 7.8 to 8.0 cores before, 7.6 after. With no orders: 3.2. |

| Tried, and not kept | Agents' cores, against 7.6 |
| --- | --- |
| All processes at the same addresses, so that they share what a core has learnt of branches | 7.4 |
| That, and the whole heap on huge pages | 7.4 |
| That, and a tick of 2 ms for 1.2 | 6.2, with twice as many denied. It would also spend the 5 ms in which a move must stop an account. |

A refusal costs the agent less than an approval: about 0.3 us against 1.3, from the samples of an overloaded `day` that denied three orders in four.

An idle cluster of four gateways on TCP sent 25,900 packets a second, and 31,700 at `bcb2ba6` by the same count. Most follow the feed's ticks: prices, and the shards' words on them.

## Why answers are late

`experiment_lateness` puts each check core's answers on one line of time, and gives each late one a cause. Per million, at `peak`:

| Gateways | Check cores | Late | With an empty check | Silences of 35 to 200 us | Longer ones | Bursts | Switches | Its own loan |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 60 | 9 | 36,124 | 11,509 | 18,846 | 4,724 | 6,967 | 2,636 | 2,951 |
| 60 | 12 | 14,453 | 5,061 | 9,861 | 853 | 1,365 | 333 | 2,040 |
| 12 | 12 | 2,269 | 841 | 1,055 | 446 | 747 | 1 | 21 |

Nearly all of it comes from sharing cores. The median answer waits 13 us on nine cores, so a round of a core's threads takes about 26 us, and half of the deadline is gone. Then a neighbour's burst, at
0.65 us an order, or one interruption is enough. On the Intel machine a bare spinning thread was interrupted for 10 to 35 us some 900 times a second. An order that asks for a loan waits for a second round:
its median is 60 us on nine cores, 47 on twelve, and 23 on a core of its own.

No fewer were late if a thread kept its core while it awaited a loan, if threads were dealt more evenly, or with no fetching ahead between orders. With the last, the check's p99 was 2.56 us against 2.50.

**The bench still gives the check threads 9 cores of 32.** Eleven looked better from `peak` alone, but leave the agents eight. In single 8 s runs of `829c172` on seed 7301, in turn,
they raised what was missed from 28,508 to 34,467 at `peak`, from 247,823 to 402,690 on `full`, and from 388,427 to 440,361 on `day`.
Each core that the checks gain is lost to the risk runs: 3 completed with twelve, and 5 to 7 with nine.

One gateway on two cores can't keep up with `peak` at a mean of 1M orders/s: 17% were denied and 31% late. Its spikes are of up to five times that, and a check thread with the bench's own recording does 2.3M a second.

## One thread

[The experiment](../experiments/one_thread/README.md) runs the agent's turn on the check thread, in slices of 3 us between orders.

| `peak` | Threads | Check cores | Late | Denied | Cores of the agents' own threads | Risk runs |
| --- | --- | --- | --- | --- | --- | --- |
| 60 gateways | two | 9 | 36,124 | 1,040 | 7.6 | 7 |
| | two | 12 | **14,453** | 1,637 | 6.2 | 3 |
| | one | 15 | 36,743 | 922 | 1.7 | 10 |
| 12 gateways | two | 12 | **2,269** | 258 | 4.4 | 12 |
| | one | 12 | 5,719 | 258 | 0.4 | 35 |

Three earlier pairs of 5 s agree: 44,000 to 72,000 late on one thread and 15 cores, and 13,000 to 16,000 on two threads and 12.

Two threads stay. Slices lengthen every round, and a page fault or a system call can't be sliced. On a shared core a turn gets so little time that the agent's thread often has to finish it.
One thread does leave the risk runs more cores, but a gateway with a machine of its own has a second core anyway.

A gateway that has that core can also let its agent spin (`Gateway::spin_agent`), and send each order at once.

## Wrong guesses

- That waking peers was 16 us of a turn. With six gateways it was 9, and the whole kernel 11%. The centre gathers for ten times as long with sixty, so few of their messages should find it asleep.
- That Linux's scheduling by session broke the round of yields. It does for processes in sessions of their own: a thread then waits for up to 30 others' turns. But the bench's nodes share one session, and there the round is strict.
