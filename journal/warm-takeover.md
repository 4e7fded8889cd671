# A takeover whose time does not grow with gateways times accounts

At full size a failover took 0.65 to 1.1 s, and in a fall it outlasted the lease. All figures are of `chaos --seconds 10`, with 60 gateways and
2M orders/s on a quiet 32-core machine, unless they say otherwise. The question for that machine: which faults cost the orders, and where does the second go?

## What `chaos` loses

The report now lists each failover with its first and last grant and the orders that it cost, and each shard's denials for each 100 ms.
Seed 7402 denied 3.04 million valid orders of 21.9, before any change:

| When | Denied, thousands |
| --- | --- |
| The fall's first 400 ms, on all shards | 1,200 |
| The next 900 ms, of which four fifths are on the shard whose leader was killed | 570 |
| A leader that could not send, a successor with half a core, and a stalled host: 1.1 s, and leases ran out | 490 |
| A paused leader in a calm market | 100 |
| Faulty gateways' own orders, and the rest | 670 |

In a calm market a shard with no leader refuses only one order in seven, as allowances cover the moves. In a fall it refuses all.

## Where the time went

We logged each step of the successor, which had a core to itself. Rounded ms from the first sign of silence, which is 50 ms after a pause:

| What had ended | A pause | A kill in the fall |
| --- | --- | --- |
| The election | 165 | 66 |
| 60 first reports of 1,500 to 3,300 accounts each, and 240,000 seats | 490 | 440 |
| Valuing 4,000 accounts. A sudden move voids what the standby had valued. | 560 | 550 |
| 60 first updates of 4,000 accounts each | 630 | 690 |

## Options

| Option | Result |
| --- | --- |
| A standby that keeps its valuations warm | Not built. It costs every standby a part of a core all day, and is of no use in the case that matters: doubts about prices belong to one term, and a successor that begins with any values every account again. |
| The busiest accounts first, and the others stopped until their turn | Chosen. By itself, with whole first reports, first grants came after 408 to 629 ms on two other seeds, against 652 to 1,020. Reading still took 140 to 330 ms. |
| Brief first reports | Chosen. Each update says how many reports are saved. |
| Reading whole reports lazily, account by account | Not built. A gateway would count as heard before its debts were in the books, and bars, blind spots and inherited loans all rest on that. |
| Dialling the gateways while the standby waits | Chosen. Not timed apart. |

Of an account that waits, the books and the escrow get everything at once. Only the leveller's picture is put off, so no rule of safety has changed but one: a gateway stops
what a first update leaves out. It does so quietly. An ordinary stop would have had it count and report every account.

## A gateway that was away

`chaos` cuts a gateway off 100 ms before it kills the leader. The successor took that gateway to hold every ceiling of loans by scenario, all in the worst faller.
At full size 114 of 250 sampled accounts were stopped until it was reclaimed, against 37 on a shard that had kept its leader. That cost about 120,000 orders.

A leader now journals, for a gateway that it bars, the most that it holds in any scenario and its slope. That is 12 bytes an account, where the amounts themselves are several hundred,
and a storm bars many gateways for a moment. A later stock is added to the note, and any report withdraws it.
With 20 gateways on a busy machine, one run each, 20 of 125 sampled accounts were stopped just before the reclaim, against 38.

## The election

The first standby waited one heartbeat for the rank of the leader that was lost. An epoch now ends in its node's rank, so that turn is skipped, which is 20 ms in the simulator.
After a restart of everything nobody has seen a leader, and the ranks keep their order. A standby that has bid values only the busiest accounts, as each slice held up a step of its election.

## All of it together

`chaos --seconds 8`, alternately with all of this switched off and on in one build. The host disturbed the first three runs: an empty check was late for 26%, 39% and 6% of its orders.

| Seed | | First grant of each failover, ms | Last grant | `lease_expired` until then, thousands | Denied per million | Missed |
| --- | --- | --- | --- | --- | --- | --- |
| 7411 | Off | 2,302 | 2,552 | 1,133 | 616,664 | 735,358, and 190 violations: the examples are late fills |
| | On | 743; 583 | 1,024; 583 | 37; 2 | 444,777 | 612,018 |
| 7412 | Off | 955; 1,425 | 1,019; 1,556 | 180; 609 | 401,790 | 497,155 |
| | On | 384; 271 | 384; 271 | under 2; 3 | 82,679 | 117,732 |
| 7413 | Off | 869 | 1,050 | 143 | 98,104 | 138,640 |
| | On | 281 after a pause or cut; 345 | 281; 345 | under 2 | 88,784 | 140,538 |

A first report now names 100 to 300 accounts. On a calm host no failover outlasts the lease, but a kill still takes about twice its target of 150 ms, and `chaos` is far from its 30,000.
What is left is the election on crowded cores, and rounds of 30 ms or more in which the successor books the fills that waited, reads reports and values the busiest accounts.
Nobody has timed those apart, nor brief reports by themselves.

## What went wrong first

**The first updates stopped the whole shard for 100 ms.** They void the last leader's word, and this one's first look was still passing over 3,900 accounts that waited.
That cost 44,000 to 100,000 orders in each calm failover, more than the failover itself. A first update now waits for a look, and the look has only open accounts.

**Sheets took seconds to reach the last gateway.** One allowance of rows was shared in the order of seats. Each now has its part, and a sheet that goes to all is not sent again.

## The first 200 ms

Kills still took 181 and 402 ms, and a pause and a cut 471 and 495. We logged each turn of the successor and sampled its core, on seed 8401 with only the leader's faults. In ms:

| Step | A calm kill | A kill in the fall | A pause | What it was | Change | Then, for all four faults |
| --- | --- | --- | --- | --- | --- | --- |
| The process ends, until its sockets close | 40 | 29 | | The kernel frees its memory first. | None | 20 to 33 |
| From then to the bid | 47 | 63 | | Two heartbeats for a leader to dial again | A standby that has lost its own connection too bids at once. | 2 to 8 |
| The election | 22 | 95 | 30 | 52 ms made the model's tables, on a crowded core, before the bid had left. Each later step waited for a valuation. | Tables are made at the start. The bid leaves and the thread moves first. Nothing is valued after the bid. | 11 to 18 |
| Invitations leave | 6 | 12 | 21 | They waited for the first round. | They go before it. | 4 to 8 |
| First reports and waiting fills are read | 45 | 122 | 109 | 138,000 visits to pools in which a new session can hold nothing, and gateways' routine reports | Neither happens. | 21 to 62 |
| The first look and updates | 6 | 18 | 46 | Valuations in doubt, and levelling | No levelling yet | 8 to 54 |
| Those are saved, and leave | 15 | 63 | 72 | Two rounds of 20 to 36 ms, which opened other accounts | None is opened until half of the gateways have confirmed. | 4 to 40 |
| First grant | 181 | 402 | 471 | | | 88, 75, 327 and 376 |

The changes were timed only together, once, and on another host. In the second kill the agents were up to 280 ms late for their invitations, so its last grant came after 351 ms.

Two runs of all of `chaos`'s faults followed. Seed 8402 took 145 ms after its kill, and 304 and 484 after the other two. Seed 8404, on a disturbed host, took 142, and 348, 678 and 600.
So kills meet their 150 ms, and pauses and cuts miss their 300. The slowest come after the fall, with 230 to 330 ms from the election to the first updates. Prices are in doubt then, which makes each valuation dearer, but those rounds were not taken apart.
Both runs had `lease_expired`, 262,000 and 79,000 orders, and the report does not say whose. The run with only the leader's faults had none.

**Opening the others cost as much as the outage.** Each round opened 64 accounts for the plan and 64 for refused orders, levelled 96, and sent it all. So the word was late for the busy accounts, which were open already.
Accounts are now opened between beats, like levelling. In the second after the calm kill, `price_move` went from 28,000 orders to under 1,000, with `recalled` at 7,000 for 8,000.
After the fall the first went from 166,000 to 34,000, but the second from 16,000 to 48,000.

**A standby that keeps its valuations warm was again not built.** The successor values the busiest accounts while it waits for the gateways' answers, which take as long.

**A stall of the whole machine unseated leaders.** Keepers woke, answered a standby before they had heard the leader, and counted their own sleep as its silence. They now leave that out.

## How it is checked

`spec/takeover.pml` models brief reports, a journal that has gone back, and an account that waits. Three seeds in ten rush at one account's limit through a takeover, and
four in eleven open two accounts first and the rest up to 800 ms later.

Of five planted faults, 160 seeds caught two. Two more need a scenario each. The fifth, a debt that is left out of a brief report, did no harm: a debt is also overdrawn on the board, and due.

Seeds with lenders now also take a borrower away around a takeover, and then fill its account to the last lot. The first form of that caught nothing: it cancelled all of the account's orders, the borrower's too,
and stopped short of the limit. Now 11 of 40 such seeds catch a holding that is left out of a barred gateway's note. A debt that is not booked while its account waits is caught only by seed 882 of the first 900,
and neither a longer wait nor paused risk workers added any, so it keeps its scenario. So does a return that is left out of a brief report, which none of 60 such seeds caught.
