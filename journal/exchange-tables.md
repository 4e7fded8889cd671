# Keeping the simulated exchange out of the measurements

If the exchange stalls, releases come late, budgets stay spent and gateways deny orders, and the report
blames the product. It has to take 1.5M orders/s with a million open, without long stops. The figures
are from `experiments/exchange_load` on a shared AMD EPYC virtual machine, with other work running.

Orders are found by serial in a hash table, and a table stops while it grows:

| table | longest of 2M inserts, six runs |
| --- | --- |
| one `boost::unordered_flat_map` | 38 to 52 ms |
| the same in 61 parts | 0.7 to 1.2 ms |

Reserving one table in advance would need a limit on open orders for each login, paid for by every
login. So it is split. Orders sit in pages that never move, and scripts run from a timer wheel whose
timers are never removed: a stale one is recognised when it fires.

The whole exchange, without sockets, then handles 1.4 to 2.1M orders per CPU second, depending mostly on
what else the machine does. A profile put 34% of the time in erasing from the table, which is cache misses.
Moving the erases into a loop of their own, so that the misses overlap, cut that to 25%. The gain in
throughput was lost in the noise: 1.43 to 1.75M before and 1.43 to 2.11M after, run side by side.
Serials ascend, so an append-only index could do without the table; one came later, with the
gateway's ([gateway-hot-path.md](gateway-hot-path.md)).

Two rare requests still stop it. Closing a login takes 3 ms when 60 share a million orders, and 0.16
to 0.19 s when one holds them all. Cancelling a million takes 0.32 to 0.41 s.

## A second look, to free cores for the check threads

At 400,000 orders/s an exchange took 0.46 of a core on a crowded host. Three tenths of that was the kernel, mostly waking
it, and the rest was cache misses spread over a dozen functions, none above 8%. There was little work to remove:

- An order's 88 bytes could lie in three cache lines, of which two were prefetched. Aligned to 96, they lie in two.
- Two records were built on the stack and then copied, which waits for every earlier store that missed.
- Each slot of the timer wheel grew from nothing.

Together these took the experiment from 39.5 s of CPU to 34.8 s, as means of six pairs run side by side. The ranges overlap
(33 to 45, and 29 to 43), so they were not measured one by one. Looking at the sockets less often would save more, but would
delay releases, which is behaviour. The larger gain is in the plan: an exchange is idle about half the time, and
`bench --exchange-cores` lets four share fewer cores.
