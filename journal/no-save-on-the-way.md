# No save on an order's way to its venue

## The problem

A FIX order was answered in about 50 us, and then waited for two saves in a row: its ticket's in the gateway, and its own in the adapter. On six busy cores, at 33,000 orders a
second, those took 2.2 and 2.8 ms of an order's median trip, and all other hops together about 60 us. Neither wait could just be dropped:

- [The adapter's](adapter-on-the-keepers.md) was optional already, but off. If both machines went, the venue's ClOrdID had only a hash of the client's id.
- [The session's](fix-all-day.md) kept a successor from calling a live order void. With it dropped, the audit found just that.

## The adapter: an exact id in five letters

| Option | Outcome |
| --- | --- |
| Keep the hash, and have readers wait for the ring | Nothing comes if the ring is lost. And a session that asks about 4,096 ids would match a stranger's order about once in 3,000 times. |
| Give each FIX session tags of its own | It mends FIX alone, and changes what stored tags mean. |
| Letters for each connection, in place of each login | There are 457,000 of them, and they are kept for good. |
| A saved table of blocks of ids, for each login | Chosen. |

A tag is one of 362 slots and a place among 32,768 ids. An order leaves once its block is saved, and the next block is made when half of one is used. A slot can be given again at any time,
as the save that has its new block has every ticket of the old one. A successor gives no slot while it doubts a login, or it would name a repeated order otherwise than its predecessor did.

Giving slots in turn was the first plan. A busy session would then push out every quiet connection's block each 45 s, so a connection now reuses its own.

With that, `send_before_saving` was made the default. That was wrong, and lasted ten minutes. The games and the bench all have a venue that acknowledges at once and resends everything.
An outside test had others, and [got an overspend](bugs/orders-that-only-a-venue-knows.md). The model has the same blind spot: it takes a session that is in step to have told of every order.
It became the default again once a successor could [count what the venue has had](counting-lost-requests.md).

## The session: names that are saved ahead

| Option | Outcome |
| --- | --- |
| The ClOrdID travels with the order, into the exchange's list | It serves any ClOrdID, and would delete the wait altogether. But it can't reach the venue, so losing both machines leaves a fill that no report can name. |
| Save the client's next ClOrdIDs with their ids | Chosen. It serves counters, which the manual asked for already. |

`spec/names_ahead.pml` holds in 30,416 states, and each of seven weakened variants fails. What the model left open:

| Question | Answer |
| --- | --- |
| A connection's ids must ascend, and amends come between. | A stretch takes every eighth id. If others overtake it, a new one begins. No other order may have one of its ids, even one that never leaves, as its record would be taken for that name's. |
| The lists have no TimeInForce or ExpireTime, and a mass cancel can't reach an order that is not known yet. | The first answer was to cancel every recovered order, as none had been acknowledged. The check of the promises called that a cancel without cause, and rightly: its client had been told that it was approved. Now it lives on. An order with an ExpireTime waits, and cancels and mass cancels are kept for the doubted names. |
| An amend waits, and later orders stood behind it. With an amend in each save, all would. | An order that goes ahead waits only behind those on its underlying. At first that was its instrument, and [a hedge overtook its stock](bugs/order-that-went-ahead-called-absent.md). |
| The successor doubts the very names that its client uses next. | A stretch is 64 names unless the flow needs more. A note beside the ring narrows the doubt to names that were used. With no ring, the Logon waits for the records. |
| `void from 812` may be false. | The News waits for the doubts, and says `settled` if an order was recovered. |

It deletes nothing. Amends and other ClOrdIDs still need the holdback and the notebook, and old records still need their hashes.

## Under overload

A gateway refused for an exchange only once a request had been unconfirmed for half a lease term. So an overloaded adapter sent every order about 400 ms late.

| Sign of a queue | Outcome |
| --- | --- |
| A shorter age for unconfirmed requests | A confirmation waits for a save. Slow keepers would stop orders that are leaving at once. |
| The usual pings, each 50 ms, and two late ones in a row | By estimate the queue reaches 200 ms at twice the adapter's rate. |
| A ping that is always on its way while 512 requests are unconfirmed | Chosen. An adapter is refused while that ping is 50 ms later than its best. |

On simulated time, with twice the orders that an adapter can take, none waits 160 ms and the adapter still takes over nine tenths of what it can. That is far from never late.
It is for adapters only, so the main job is untouched. A queue in a FIX client's own socket is not seen yet.

The FIX thread still keeps tickets and words reports. A bound with a second thread carried 250,000 to 318,000 orders a second, against 76,000 to 106,000. Taking reports in
slices gained nothing on six busy cores, and `experiments/report_slices.patch` waits for quiet ones.

## Figures

**The aims are not met: 60 and 350 us to the venue by FIX, and 50 and 250 us by the binary protocol.** These are three runs of each commit, in turn, on 32 idle cores. None had a violation.
`bench peak --via fix --venue fix --gateways 1 --exchanges 1 --shards 1 --accounts 200 --tick-rate 1000 --rate 33000 --seconds 4`, and the same with `--via binary`.

| In us | 3f5f083c, median | 545b60c2, median | 3f5f083c, p99 | 545b60c2, p99 |
| --- | --- | --- | --- | --- |
| FIX client to the venue | 4,424 to 4,555 | 76 to 103 | 8,520 to 13,500 | 618 to 8,028 |
| Binary client to the venue | 1,982 to 2,245 | 58 to 81 | 4,686 to 6,324 | 440 to 1,147 |
| A bare relay | 16 to 23 | 20 to 24 | 32 to 54 | 40 to 55 |
| The FIX client's answer | 45 to 56 | 42 to 50 | 340 to 6,816 | 309 to 7,897 |

In one run of each commit the FIX gateway's answers had a p99 of 7 to 8 ms. That is not traced.

## How it is checked

- Seeded games of a client, keepers that save late and gateways that are lost at any step. 1,200 seeds pass, and the tests play 60. Four planted bugs are caught within eight seeds.
- Seeded games of an adapter with more connections than slots, and one planted bug.
- Real processes: two keepers are killed, and 0.1 s later a gateway and its adapter are wiped. In two runs, 50 and 29 orders were known only to the venue. The audit found no violation.

Both failures of the games were the games' own: a status request about a name that was first used afterwards, and a New that was only resent.
