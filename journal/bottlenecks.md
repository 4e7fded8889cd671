# Following the bottleneck

The case is `peak`: 2M orders/s, 60 gateways and the whole cluster on one 32-core virtual machine.
Ranges are three runs of 5 to 8 s on a quiet machine, with new seeds each time. Each row holds several
changes, some to the split and the covers, so no row isolates one.

| Step | Denied per million | `saved_us` p50 | Fill lag p50, ms |
| --- | --- | --- | --- |
| Baseline | 62,510 to 311,570 | 30,015 to 75,497 | 89 to 178 |
| Levelling; the agent wakes once a tick; a journal entry grows while the last is in flight | 17,617 to 24,454 | 12,386 to 15,138 | 53 to 74 |
| Unix sockets; open orders in a window on huge pages; memory taken ahead | 21,973 to 53,509 | 5,505 to 11,534 | 31 to 58 |
| Cores of their own for ledgers and exchanges | 19,284 to 323,263 | 10,747 to 18,350 | 8 to 18 |
| A gateway's tick grows with the number of gateways | 11,190 to 13,506 | 7,012 to 9,306 | 4 to 8 |
| Cores for the keepers; leaders spread at founding | 13,681 to 14,319 | 4,850 to 5,308 | 3 to 4 |

## It was never the check

The check took 350 ns at the start and takes the same now. What denied orders was the round trip for
budget, and that was long because the machine was full of *messages*. Loopback TCP cost about 7 us a
send, and 60 gateways made some 20 sends and receives each in every 500 us.

- **Unix sockets** between nodes on one machine. Shared-memory queues would be cheaper still, but
  would be a second transport that no real deployment of 60 machines uses. We
  [built them later](shared-memory-pipes.md).
- **A longer tick for the gateways only.** An agent's turn cost about 42 us, of which its orders were
  perhaps 5: sixty threads take turns on a few cores, and each wakes to a cold cache. We expected a
  longer tick to deny more, since it lengthens the round trip. It denied far less, because everything
  else stopped queueing. This was the largest single gain.
- **Hash maps.** Finding and erasing open orders was the top item in the profiles of both the agent
  (12%) and the exchange (19%). Serials ascend, so a window indexed by serial replaced the map for
  young orders. The window now grows with their number ([gateway-hot-path.md](gateway-hot-path.md)).
- **First touches.** Zeroing new pages showed as up to 17% of a thread. Ledgers, exchanges and gateways
  now take their memory at the start.

## What failed

- Taking cores for the ledgers and exchanges fixed the fill lag, and left the keepers to fight 60 agents
  on fewer cores. One run in three stopped saving for 2.4 s, and had 92,664 late fills. We suspected a
  resend storm and found none in the code. It has not come back since the tick grew.
- Those cores also come out of the risk tier, which now completes 7 to 10 runs in 6 s where the baseline
  did 22 to 33. Tight accounts pay for that in longer runs. Real risk workers have their own machines.
- A node pinned to a single core has nowhere to go when another program takes it. A 15-minute soak that
  shared the machine stopped renewing for up to 65 s, and had 94,409 late fills. Alone, the same code and
  flags had none, and its slowest fill took 33 ms. Two later one-minute runs shared the machine with three
  other clusters, and had 18,724 and 493,523. The 2 s holds only for a cluster that has its cores.
- Prefetching an account's stakes before levelling it did not move the profile, and was removed.

## After that

| Step | How we knew | Result |
| --- | --- | --- |
| Ledgers, keepers and exchanges look at their sockets at most every 180 us | 23% of the agents' time was the kernel waking the process that they had written to | That fell to 7%. The agents took 5.2 cores in place of 6.2, and risk runs 2.2 in place of 0.4 |
| Level the busiest accounts first, 192 in a turn, from one array | Turns of 30 ms in a shock, in which busy accounts queued behind quiet ones | On simulated time, with a leader killed: longest turn 13.5 to 5.4 ms, CPU in the fall 367 to 286 ms. Denials there did not move (75,542 and 75,252), since simulated nodes never queue |
| Half of the risk slots on the centre's cores | 3.7 cores stood idle, risk runs got 2, and simulation says that more runs deny less | 17 and 16 runs in 10 s for 12 and 12, but denied 21,928 and 16,335 for 21,814 and 15,800, and fill lag p99 46 and 75 ms for 30 and 25. Not taken |
| Ten cores for the check threads in place of twelve | The rest of the machine is full | Missed 23,174, 17,684 and 22,135 against 22,734, 17,433 and 23,132. Not taken |

The check and the agent are in [gateway-hot-path.md](gateway-hot-path.md), and failover in
[failover.md](failover.md).

Together these took `shock` from 77,933 missed to 65,211, and left `peak` where it was: 22,163 and 22,288,
on different hosts. We had expected the freed cores to show there too. But two thirds of `peak`'s figure is
accounts that are simply full ([fragmentation.md](fragmentation.md)), and the rest is check threads taking
turns on a core. Neither gets better with a faster ledger.
