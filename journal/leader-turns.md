# A beat for the leader, and what goes first

An approval needs a recent word from its shard, and a leader's one thread was always full. It read all that had come, looked at prices, levelled
96 accounts, wrote to sixty gateways, and began again. The aim was slack, a prompt word, and no turn over 3 ms.

Figures are from 32-core machines, with 60 gateways, three shards and 2M orders a second. Cores are the three leaders' together. Runs are single, of 4 or 5 s,
which makes a `day` far wilder than one of 10 s. The machines differed twofold in speed, so compare only within a table.

## Where the time went

Every loop now meters its turns, for the report's `turns`. Seed 7301:

| In cores | `day` | `shock` | Each, on `day` |
| --- | --- | --- | --- |
| Levelling | 0.81 | 0.99 | 13 us |
| Reports | 0.45 | 0.49 | 1 us for an account's use |
| Looks; their reviews | 0.36; 0.17 | 0.33; 0.11 | 0.6 ms; 3.7 us |
| Blind spots; reviews for those and for debts | 0.12; 0.13 | 0.03; 0.05 | 1.9 us a review |
| Reviews of accounts that wait for a confirmation | 0.20 | 0.08 | 1.2 us |
| Fills | 0.19 | 0.19 | 1.7 us |
| Writing and sending | 0.23 | 0.31 | |
| A turn in ms: p50; p99; longest | 4.2; 16; 35 | 0.4; 6.8; 26 | |
| Age of the settled word in ms, at the leader | 9; 46; 130 | 4; 23; 88 | |

The profile is flat and waits for memory. No function has over 7%.

## Ceilings

[Crude trials](../experiments/leader_ceilings.patch) on `day`, some of them unsafe, in denials per million:

| Trial | Denied |
| --- | --- |
| None | 178,000 |
| No early levelling, and at most 15,000 accounts a second | 157,000 |
| Sending only every 2.4 ms | 226,000 |
| Both, and a look only every 2.4 ms | 123,000 |
| No blind spots, and every word settled at once | **53,000** |

So the dear thing is the slowest gateway, and what a leader does about it. A beat alone lost, since levelling and looks took the time that it freed.
A message costs an agent little: 140,000 updates a second took as long as 56,000 with the same content. A term costs it about 150 ns, and sixty agents were sent 9.6M a second.

## What was built

| Change | What it did by itself |
| --- | --- |
| A look, an entry and a message to each gateway once a beat | At `peak`, 64,000 updates a second for 219,000, and 3,400 writes to keepers for 12,500. Writing and sending went from 0.41 cores to 0.22. |
| Levelling rests twice as long as it has taken, by the clock | At `peak`, 0.67 cores for 1.0, with the same denials. Half of the time gained nothing on `day`. |
| A new blind spot may use an account's leeway for drift, and not only the tenth that is kept for spots | Reviews for spots and debts went from 20,900 a second to 6,400, and the settled word's p99 from 40 ms to 17. Simulated. |
| The pass over blind spots goes in slices, and rests | 0.10 cores to 0.05. Simulated. |
| While the word is late, a look values no account with under 20 orders a second | Those were nine tenths of its valuations. The word's p99 in a shock went from 38 ms to 23, and its longest on `day` from 94 to 63. Denials fell by 1 to 8%. Simulated. |
| Reports and fills in slices | The longest stretch of either went from 8 and 15 ms to 1.8 and 1.1. |
| The heap is warmed as it grows, and more is asked for ahead | Not measured apart. |

"Simulated" is one shard with sixty stalling agents on simulated time, where the leader's real CPU time [is charged to its clock](../experiments/leader_pays.patch).

All together, in turn on one machine:

| | Denied: before; after | Turn's p99, ms | Terms sent, M a second | Cores |
| --- | --- | --- | --- | --- |
| `peak`, seed 7303 | 885; 957 | 2.9; 1.6 | 0.6; 0.4 | 2.65; 2.18 |
| `shock`, 7303 | 114,000; 87,000 | 11.5; 2.9 | 2.2; 1.2 | 2.97; 2.53 |
| `day`, 7303 | 347,000; 287,000 | 16.8; 5.8 | 5.7; 2.4 | 2.99; 2.86 |
| `full`, 7304, with over two cores stolen in both | 288,000; 318,000 | 10.5; 6.8 | 6.3; 4.7 | 3.94; 3.18, of four |
| `day`, 7302, with 1.6 and 4.2 cores stolen | 246,000; **500,000** | 21; 15 | 3.6; 2.4 | 2.99; 2.46 |

## The beat's length

All the figures above are for a beat of 2.4 ms, and **the one that ships is at most 1.5 ms.** On simulated `hostile` days with 60 gateways, the last approval over the true limit
came so many ms after its tick:

| Beat | Seed 7301 | 7302 | 7304 |
| --- | --- | --- | --- |
| None | 0.45 | 3.0 | 0.41 |
| 1.5 ms | | 2.1 | 2.3 |
| 2.4 ms | 2.0 | 4.7 | 4.95 |
| 9 ms | | 4.9 | 0.9 |

No beat broke the 5 ms, since the gateways' own guard keeps that. But a longer one leaves it to that guard more often, and real machines need the margin.
Two of the runs at full size had one approval after 5 ms, in a stall, and those without a beat had none.

The one run of `day` at 1.5 ms denied 343,000, against 287,000 at 2.4 ms and 347,000 with no beat. Single runs differ by as much, so **no gain in denials is proved.**

## What failed

**Slicing reports behind other work broke the shard.** [The first design](../experiments/first_beat.patch) gave reading 6 ms after a beat was due. On a slow machine the other rounds used that time up.
Reports then waited 700 ms, every gateway seemed blind and then deaf, leases ran out, and `day` denied 668,000 per million where the old code denied 335,000.
Gateways report whether or not they are read, and reading is what ends a blind spot. So it now goes first, for up to 15 ms from when it begins.

**A share by estimated costs** was three times off on that machine. The core has no clock, but it is given the time with each call. So a leader that has levelled asks to be called again at once.

**Skipping accounts by the largest move since they were read** would spare a look only a third of its reading on `day`. The worst of a thousand names goes 0.02 scan ranges in one look and 0.09 in four,
and the median account that is awake has 0.05 to spare. At `peak` the bands already let nine tenths sleep.

**Holding back and merging what a late gateway is sent** was not built. A shard changes 35,000 terms a second among 4,000 accounts, so little repeats within a stall of 50 ms.
And a gateway that can hear but not speak must still get a kill switch.

## What is left

- **Turns still pass 3 ms on a wild day.** A beat's round has a look, a slice of each kind of review and the updates, and a valuation is never cut short.
- **In a gap the word is still 60 to 150 ms late.** A look then finds most accounts, has about a third of the core, and the next finds them again. Then every account is refused, however roomy.
  The next step is a word that need not wait for reviews: cut a found account's allowance by its excess drift, which the look knows already, and review it later.
- Looks and valuations cost what they did. Reading an account's drift takes about 350 ns, and a valuation among doubts about 30 us.
- No budget in bytes bounds what is sent. Half of the changes of terms are stricter ones, which can't wait, so only steadier terms can lower that.
- The last two rows of the table above went the wrong way. The host disturbed both, and they have not been run again.
