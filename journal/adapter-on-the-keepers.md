# An adapter's books on the keepers

## The problem

The books [had one copy](bugs/adapter-books-had-one-copy.md), and each order waited for a sync of it. At 33,000 orders/s an order took 8.4 ms to reach the venue,
389 ms at the 99th percentile, and 7% expired during checkpoints. The file held inputs, so each change of the broker's rules left the old rule behind for replays.

## What to store

| Option | Outcome |
| --- | --- |
| The inputs, on the keepers, with a second broker that replays them for checkpoints | Little new code, but twice the broker's work, and every old rule stays for good. Not built. |
| A record for each kind of decision | About sixty kinds, each with its own code to apply it. Not built. |
| Whole rows of whatever has changed: a ticket, a trade, a stretch of a stream | Chosen. The reader knows tables, and no rules. |

Any ticket or trade that is handed out to be changed counts as changed, so no rule has to remember to save. Small state is encoded for each batch and compared with the last.
Every step of the broker's tests goes through the rows, and fails unless they give the same books byte for byte. That found that a migration left the net fills out.

There is no checkpoint. The journal's thread has its own copy of the rows, puts the old ones again in slices of 64 KiB, and drops what came before. A standby keeps the same copy by reading along.
The journal is taken over by the `Tenure` that FIX sessions use.

## Sending before saving

The plan on paper was to send under a name that comes from the token, and to reconcile afterwards. `spec/adapters.pml` has one order and one takeover in 1,338 states. The plan needs seven more rules, and fails without any one:

| Without it | Rule |
| --- | --- |
| The successor doesn't know that it should doubt. | The books say that orders may be ahead of them before any is. |
| The order is sent twice. | A repeated order is asked about, and never sent. |
| An order that trades is told as rejected, as it has expired by then. | It is taken whatever has changed. |
| The old adapter, fenced but still logged on, sends an order that its successor then takes for new. | The gateway is asked where its requests end only once the successor has the venue. |
| A fill comes before its order, and is booked as an outside trade. | Reports under the login's letters are parked. |
| A dead gateway's budget is freed while its order rests. | Its login closes only after the venue has resent all, |
| The same. | and parked orders join its list. |

One loss stays. If both machines go within one save, the venue has the only record, and a ClOrdID has no room for the client's id or the charge: many venues allow 20 characters.
The order is cancelled, the ledger works out its fills' charge, and a look-up needs its token. That is less than the promise that such an approval is always recovered, and a power cut of one machine is enough. So `send_before_saving` is off by default.
[The id is exact now](no-save-on-the-way.md). Six more digits could carry the client's id, against a saved table of connections, but not the charge.

Amends wait for their save. The venue may refuse one and take the next, both unsaved, and a successor that is given both would refuse the second.

## Figures

`headroom bench peak --via binary --venue fix --exchanges 1 --accounts 2000 --seconds 4 --rate R`, on 32 quiet AMD EPYC cores. Each is one run, and none had a violation.

| Orders/s | Before saving | To the venue, p50; p99 | Longest pause | Never got there |
| --- | --- | --- | --- | --- |
| 33,000 | yes | 62; 348 us | 8.8 ms | 0 |
| 33,000 | no | 2.2; 5.0 ms | 6.4 ms | 0 |
| 80,000, and the adapter is wiped | yes | 0.21; 17 ms | 1.08 s, until its standby served | 42,602 |
| 100,000 | no | 132; 386 ms | 212 ms | 0 |
| 180,000 | no | 254; 476 ms | 653 ms | 223,384 |
| 300,000 | no | 317; 516 ms | 775 ms | 379,521 |

So one adapter is far from 300,000 orders/s. What holds it up at 100,000 has not been found. `experiment_adapter_cost` gives the CPU time for each order, in us.
These are from a host with four times more work than cores, so only their ratios mean much.

| Step | At first | Now | By |
| --- | --- | --- | --- |
| Taking the order | 3.3 | 1.9 | A queue for first waits, in place of two trees; no labels unpacked if there are none |
| Encoding it | 0.3 | 0.3 | |
| Its two reports | 9.0 | 5.9 | OrderIDs' fingerprints by the ticket's place; fewer copies of events; a plain loop for names |
| Writing rows | 3.5 | 1.9 | No call for each field; no room for an amend that isn't there |
| Compressing, on the journal's thread | 4.2 | 3.9 | 1,401 bytes in place of 1,667, which become 178 |
| Its copy of the rows | 1.8 | 2.0 | |

What is left is spread thin: an `Event` has a dozen strings, and a ticket is written whole three times. Compact events and rows that hold only what changed would be next.

## What was got wrong on the way

- A standby took the books from an adapter that had just begun them. Its keepers' votes were 20 ms old, and still spoke of an empty journal.
- The journal's id looks like a FIX session's, and a gateway took it for a removed client's. The list of sessions now leaves it out.
- Any look at a ticket counted as a change, so a kill switch that repeats itself rewrote every open order each time.
- Under a backlog it took a megabyte of orders for each 64 KiB of answers that it read.
- Making each later order in an instrument wait for its own save, behind an amend, would never end on a busy one. It waits for the amend's.
