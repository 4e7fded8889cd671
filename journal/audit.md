# An audit that neither flatters nor cries wolf

The audit has to judge tens of millions of orders in seconds, a few hundred in under a millisecond
for the simulator, and logs from machines whose clocks disagree. A false alarm costs as much as a
miss, because it teaches people to loosen the rules.

## One account at a time

Every promise is about one account, so the logs are indexed by account (four bytes a record) and each
account is replayed on one thread. The busiest account is then the whole critical path.

`experiments/audit_scale` makes a history of 40M orders, a fifth of them from one account, with a
shock. On a shared 32-core machine, with other work running, so only the direction is reliable:

| token look-up | audit time |
| --- | --- |
| one hash table for the account; plain binary searches for acknowledgements | 24.3 s |
| a sorted list for each incarnation, searched outwards from the last hit; prefetching in the replay | 15.9 s |

The guess was that the model would dominate, since the true limit needs it. It was under 2% of the
profile; cache misses in look-ups were over half. The limit is a portfolio's value in its worst
scenario, so it can't move faster than the positions, and the model runs again only when the ticks
since its last answer could have changed the verdict.

A real `bench shock` of 21.9M orders (6.0M approved, 2.4 GB) took 5.2 s. A history of 200 orders in
memory takes 0.18 ms.

## Where the truth has two readings

- **An approval that died with its gateway.** Ending it at the death would hide an early reclaim;
  ending it at the reclaim would hide denials of orders that had room. The audit keeps both
  exposures and uses the less flattering one for each figure.
- **A bust.** No gateway can know of it until a recall arrives, so it binds overspend [some time](audit-blind-50ms.md) after
  it is saved. Approvals in between are counted in `approved_over_pending_limit`.
- **Reaction to a shock.** A shock lasts 100 ms. Measured from its first tick, a gateway that followed
  every tick perfectly would still show up to 100 ms. So the audit walks back from each approval that
  is over the true limit to the tick that put it there.
- **Clocks.** Vector clocks would need a stamp on every order, on the check path. Constant offsets
  bounded by cause and effect need nothing new. In a test with wall clocks up to 105 ms apart and
  0.5 ms hops, the doubt left is under 2 ms, and an overspend lasting 5 ms is found.

## What the audit got wrong

All were found by asking, for each alarm or odd figure, whether the system or the audit was at fault.

| symptom | cause |
| --- | --- |
| `overspend` in 16 of 2,000 simulated runs | A gateway turns down an amend of a superseded token by itself. No exchange event ever ended it, so the audit held its charge for good. |
| `wrong_limit` after a deposit | Deposits were inferred from changes of the limit, and a cap can mask one. They are now traced, and the audit no longer takes the ledger's word for cash. |
| `leaked_budget` in 7 of 15,000 | A recall landed between the query to the shard and the one to the gateway, so neither showed the money as free. |
| `failover_ms_max` 296 where the traces showed 660 | A leader replaced just after its cut healed was taken to have ridden it out. This one flattered. |

As a check on the arithmetic, a separate 25-line script recomputed one `bench fragmentation` run from
the CSV export. It found 359,005 orders with room and 8,332 of them denied; the audit found 359,007
and 8,334. The export's times are whole microseconds, so near ties can fall either way.
