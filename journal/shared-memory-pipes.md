# Shared memory between nodes on one machine

## The problem

We had measured `peak` for 6 s. At its default 20 s it was worse: denials grew through the run, to about
39,000 per million. Fills stay charged until a risk run absorbs them, and only some 20 runs had completed.
The eight risk threads run at the lowest priority, and were left 1 to 1.5 cores.

To test that cause we took cores from the check threads. Single runs, on a slow host:

| Cores for check threads | Risk runs | Denied | Late |
| --- | --- | --- | --- |
| 12 | 22 | 21,215 | about 11,000 |
| 9 | 47 | 17,132 | 13,531 |
| 6 | 73 | 14,540 | 31,483 |

So runs do buy denials, but not with those cores. The agents and exchanges spent much of theirs in the
kernel, on Unix sockets.

## Options

| Option | Result |
| --- | --- |
| A lower priority for the agents (`nice`, `SCHED_BATCH`) | Tried for small machines. On 8 cores, 18,928 to 45,108 fills were still late, against 59,788. |
| Agents on the centre's cores too | Worse. |
| Risk threads on every core | No more runs: the scheduler does not move idle-class threads to the free cores. |
| One core less for the centre | 33 runs for 25, and 18,720 denied for 19,389, but later fills in `chaos`. Not taken. |
| Fewer runs at once | See below. Not taken. |
| **A byte pipe in shared memory for each pair of nodes** | Agents 6.3 to 5.3 cores, exchanges 3.2 to 2.4, keepers 1.4 to 1.0. Risk runs got 2.2 to 2.5. |

`peak` for 20 s, alternating commits `6e01346` and `0ea86ed` on one slow host. The later one also has the
keeper's [staging in pieces](keeper-latency.md#a-backlog-that-fed-itself).

| Seed | Sockets: missed | denied | runs | Pipes: missed | denied | runs |
| --- | --- | --- | --- | --- | --- | --- |
| 8100 | 30,025 | 20,186 | 18 | 26,310 | 17,821 | 34 |
| 8101 | 29,202 | 21,743 | 21 | 24,733 | 18,629 | 36 |
| 8102 | 28,670 | 18,813 | 18 | 24,110 | 16,052 | 30 |
| 8103 | 25,100 | 17,666 | 19 | 20,753 | 13,975 | 38 |

That is 12 to 17% fewer missed. It does nothing for nodes on separate machines, which is why we had
[turned it down](bottlenecks.md#it-was-never-the-check). What changed our mind is that it is no second
transport: the handshake, the framing and the loss of a peer stay with the socket, and only the bytes move.

Nor does it help two cores, where a node is nearly always asleep and needs its wake-up anyway. There `demo` missed
643,632, 668,855 and 603,864 with pipes, against 617,841, 663,342 and 556,889 without, nearly all by being late.

## The design

- The socket stays open. A side that is about to sleep sets a flag and looks once more, and the other sends one
  byte if it finds the flag. The kernel still reports a death at once, which failover depends on.
- There is no lock, so a peer that is killed or paused at any instruction only falls silent.
- The writer returns to the start of the buffer whenever it is empty. A plain ring would walk through all
  512 KiB, for each of about two thousand directions, and never find its lines in the cache.
- Prefetching those lines at the turn's first `send` took writing from 0.35 of a core to 0.25.

## What went wrong

- At first the acceptor made the pipe, and any failure closed the connection. A process with one free
  descriptor, or with `memfd_create` forbidden, then never linked at all, and its peer saw 36 hang-ups a second.
  Now the dialler offers and the acceptor answers, so either can decline, in the same number of trips.
- Every turn walked all connections, which cost a node with 1,000 TCP peers 6.8 us in place of 1.0. Pipes now
  have their own list.
- The first tests passed with the wake-up removed, because a loop wakes every 20 ms anyway. `nearby_test.cpp`
  drives the network by hand, with no timer to rescue it.

## Fewer runs at once

Eight starved runs each take three times as long, and so absorb fewer of the fills that have come by their end.
We tried fewer slots, on a fast host where they were far less starved. Denied, and runs completed:

| Seed | 8 slots | 4 | 2 |
| --- | --- | --- | --- |
| 8110 | 10,588; 86 | 9,835; 62 | 11,282; 32 |
| 8111 | 6,913; 90 | 6,664; 72 | 8,080; 35 |
| 8112 | 9,671; 98 | 9,567; 74 | 11,561; 35 |

Four deny 1 to 7% less than eight, with a quarter fewer runs. That is too little for a worker that sizes itself,
and a worker with its own machine is never starved. On this host denials are near the
[simulated 6,980](fragmentation.md#why-peak-cant-reach-1000), so more cores have little left to give.

## No nearer than a network

A pipe can answer within a microsecond, which would flatter any design that asks another node. So the bench keeps round trips
at 10 us or more. `link_delay` could do that, but it copies every frame and arms a timer for it. Instead a frame's header has
its time of sending, and the receiver spins until the frame is 5 us old. In 10 s of full-size `peak` on a busy 32-core machine,
7,175 of 4.6 million frames waited, for 11 ms in all. Each frame also costs its sender one reading of the clock.
