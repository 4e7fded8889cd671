# Where the time goes

The question: at full size on one machine, which roles compute and which wait, in a calm market and in a moving one, and how far is each workload from its limit?

*Before* is 3fc5d14 and *after* is 4cfdaade. They ran in turn on a quiet 32-core virtual machine, each under its own bench and audit: `headroom bench NAME --seconds 10 --seed N`, with 60 gateways and 2M orders/s.
A cell with three figures has seeds 7911, 7913 and 7915, in that order. Nothing was tuned on them. **No run had a violation.**

- The new bench has two feeds by default, and the old has one. That was not measured apart.
- The host was not equally quiet. Over a seed's five runs, the cores waited for it 12, 2 and 4 s before, and 1, 1 and **49 s** after.

## Missed orders, beside the limit

Per million valid orders. The limit is `floor_late_ppm` plus `floor_denied_ppm` of the same run: how often an empty check took over 50 us on these cores, and what any split of the room must deny at the links' round trip. The second was at most 119.

| Workload | Missed | Denied | The limit | Times the limit | Approved, millions |
| --- | --- | --- | --- | --- | --- |
| `peak`, before | 14,776; 11,653; 9,839 | 669; 512; 338 | 5,341; 6,049; 5,352 | 2.8; 1.9; 1.8 | 20.0; 20.0; 20.0 |
| `peak`, after | 13,260; 49,127; 23,139 | 1,078; 36,638; 1,394 | 8,379; 5,991; 14,765 | 1.6; 8.2; 1.6 | 20.0; 19.3; 20.0 |
| `shock`, before | 68,198; 102,410; 64,984 | 47,394; 76,487; 45,945 | 7,600; 10,579; 4,004 | 9.0; 9.7; 16.2 | 20.6; 20.1; 20.6 |
| `shock`, after | 45,310; 64,454; 81,712 | 27,129; 33,593; 39,792 | 5,962; 4,466; 12,032 | 7.6; 14.4; 6.8 | 21.0; 21.1; 20.8 |
| `day`, before | 238,317; 198,992; 263,527 | 210,255; 174,897; 237,020 | 6,911; 4,223; 5,098 | 34.5; 47.1; 51.7 | 15.8; 16.5; 15.2 |
| `day`, after | 163,091; 141,266; 315,685 | 127,307; 113,821; 269,489 | 3,795; 7,066; 18,025 | 43.0; 20.0; 17.5 | 17.4; 17.7; 14.6 |
| `full`, before | 100,121; 63,900; 74,427 | 78,241; 44,725; 53,083 | 4,744; 3,289; 2,526 | 21.1; 19.4; 29.5 | 18.4; 19.1; 18.9 |
| `full`, after | 29,056; 34,885; 58,218 | 12,542; 12,960; 30,551 | 7,257; 5,146; 6,532 | 4.0; 6.8; 8.9 | 19.7; 19.7; 19.4 |
| `chaos`, before | 119,214; 189,046; 184,487 | 100,901; 163,678; 157,674 | 4,529; 5,887; 9,113 | 26.3; 32.1; 20.2 | 19.4; 18.2; 18.2 |
| `chaos`, after | 70,743; 156,105; 117,381 | 52,994; 119,623; 83,949 | 5,612; 9,003; 6,774 | 12.6; 17.3; 17.3 | 20.5; 19.2; 19.8 |

Fewer were denied on every seed of `shock`, `full` and `chaos`, and on two of `day`. **At `peak` more were denied on every seed.** `budget_elsewhere` went from 9,571 and 6,594 orders to 21,165 and 24,990 on 7911 and 7915.
On 7913 it was 326,949 for `exchange_unreachable` and 288,525 for `too_many_orders`, with no fault given and a quiet host. [The simulated exchanges had probably fallen behind](bugs/exchange-ends-orders-first.md).
Only `peak` comes within twice the limit, in two runs of three.

## One order, and the cores

Answers are from arrival, in us. Cores are medians, and the ledgers' include standbys.

| Workload | Typical answer | Slowest 1% | Agents, of nine | Ledgers | Keepers | Exchanges | Checks, of twelve | Risk |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak`, before | 7.5; 7.3; 7.0 | 60; 53; 49 | 6.8 | 3.4 | 1.4 | 2.0 | 12.0 | 1.3 |
| `peak`, after | 7.3; 7.9; 8.4 | 56; 56; 76 | 7.2 | 3.0 | 1.3 | 2.1 | 12.0 | 1.0 |
| `shock`, before | 8.3; 8.5; 7.6 | 75; 96; 72 | 7.8 | 3.7 | 1.2 | 2.0 | 12.0 | 0.6 |
| `shock`, after | 7.7; 8.7; 9.7 | 69; 102; 133 | 7.8 | 3.4 | 1.3 | 2.1 | 12.0 | 0.6 |
| `day`, before | 8.6; 8.2; 8.2 | 143; 146; 197 | 8.0 | 3.7 | 1.2 | 1.7 | 12.0 | 0.5 |
| `day`, after | 8.3; 7.8; 10.4 | 205; 139; 434 | 7.9 | 3.6 | 1.2 | 1.8 | 11.9 | 0.5 |
| `full`, before | 8.5; 7.5; 7.6 | 77; 72; 80 | 8.2 | 3.7 | 1.2 | 1.9 | 12.0 | 0.3 |
| `full`, after | 7.1; 7.6; 8.3 | 65; 74; 91 | 8.0 | 3.4 | 1.3 | 2.0 | 11.9 | 0.5 |
| `chaos`, before | 8.1; 8.8; 9.1 | 74; 108; 100 | 7.7 | 3.6 | 1.1 | 2.0 | 12.0 | 0.5 |
| `chaos`, after | 7.7; 8.6; 9.4 | 71; 245; 108 | 7.7 | 3.4 | 1.2 | 2.0 | 12.0 | 0.6 |

## Who computes, and who waits

Only the new build meters its turns. Times are in ms, as p50/p99. The word is what a shard has settled about prices, and an approval needs a recent one.

| | A turn | Age of the word | Largest jobs on 7911, in cores |
| --- | --- | --- | --- |
| `shock`, leaders | 0.2/2.6; 0.3/3.4; 0.4/4.7 | 7/21; 7/25; 12/29 | Levelling 0.74, looks 0.41, gateways' reports 0.39, updates 0.15, fills 0.14 |
| `day`, leaders | 0.9/4.7; 0.9/4.7; 2.6/11.5 | 9/34; 12/34; 14/126 | Levelling 0.71, looks 0.63, gateways' reports 0.33, the looks' reviews 0.29, updates 0.13 |
| `shock`, agents | 0.2/3.9; 0.2/5.2; 0.2/7.3 | 15/67; 17/67; 23/84 | The ring 3.3, settling 2.0, exchanges' reports 1.5, use 0.9, prices 0.9 |
| `day`, agents | 0.2/5.2; 0.2/6.3; 0.2/9.4 | 19/59; 21/76; 34/185 | The ring 3.1, sweeps 1.9, settling 1.7, exchanges' reports 1.4, prices 1.2 |

The agents' five jobs add up to more than the cores that they used, so those figures include time spent queued for a core.
Leaders and agents compute. A refused order mostly waits for the word, which [waits for the slowest agent and the leader's reviews](leader-turns.md#ceilings). Time spent sending or on disk was not measured apart.

## Why the last are last

These runs kept no figures for each gateway, so the tail is given by time and by order. [Separate machines](where-the-time-goes-on-separate-machines.md#one-order) have it by machine.

- **The slowest answers wait for a core.** Five check threads share each, and an empty check is late for 0.3 to 1.8% of its orders.
- **The slowest agents wait for a core too.** In earlier samples, [turns of 30 ms had run for 1 or 2](agent-slack.md#where-the-time-went).
- **The worst 100 ms miss nearly everything:** 88 to 100% on `shock`, `day` and `chaos`, and 79 to 100% before. The largest reason in each of those runs is `price_move`. In a gap [the word is 60 to 150 ms late](leader-turns.md#what-is-left).
- **A slower host.** The worst `day` is the one in which the host took most. Leaders' median turn was three times as long, and the word's p99 at the agents 185 ms.

## Approvals over the true limit

| Workload | At their instant: before | After | Later than 5 ms after the tick: before | After |
| --- | --- | --- | --- | --- |
| `peak` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| `shock` | 1; 0; 0 | 2; 0; 1 | 0; 0; 0 | 1; 0; 0 |
| `day` | 1; 0; 0 | 11; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| `full` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| `chaos` | 0; 0; 0 | 5; 1; 0 | 0; 0; 0 | 1; 0; 0 |

**Both counts rose:** from 2 to 20, and from 0 to 2. The audit found no violation in them, as only the 50 ms bound holds in a stall. The aim was no rise. A leader's beat [leaves more to the gateways' guard](leader-turns.md#the-beats-length), but these were not traced.

## The targets, and what stands in the way

Medians, per million. Missed orders are counted beyond the empty check's lateness, except on `chaos`. The aim for the ratio was a fifth, and a tenth on `day`. No target that was measured is met.

| | Target | Before | After | Ratio | What stands in the way |
| --- | --- | --- | --- | --- | --- |
| `shock`: missed | 8,000 | 61,023 | 59,992 | 0.98 | In the gap a look finds most accounts, and the word waits for their reviews. |
| In its worst 100 ms | 150,000 | 993,812 | 976,534 | 0.98 | The same. A late word refuses every account, however roomy. |
| `shock_yield_1s` | 0.97 | 0.69 | 0.81 | | The same |
| `full`, odd seeds: missed | 10,000 | 71,920 | 29,744 | 0.41 | `price_move` and `budget_elsewhere`, about equally |
| `day`: missed | 35,000 | 231,525 | 159,415 | 0.69 | The slowest gateway: an unsafe trial with no blind spots and a prompt word [denied 53,000 for 178,000](leader-turns.md#ceilings). |
| `peak`: missed | 2,000 | 5,604 | 8,374 | 1.49 | Late answers on shared cores, and the run that is not explained |
| `peak`: denied | 300 | 512 | 1,394 | 2.72 | `budget_elsewhere`. On simulated time, quieter accounts [cost a calm market](quiet-accounts.md#what-it-costs-a-calm-market) a quarter more. |
| Agents' cores: `peak`; `day` | 5; 6.5 | 6.8; 8.0 | 7.2; 7.9 | | A flat profile that waits for memory. [Each candidate came to 2 to 5%](agent-slack.md#wrong-guesses). |
| `chaos`: missed | 30,000 | 184,487 | 117,381 | 0.64 | [Its fall](warm-takeover.md#what-chaos-loses), as on `shock`, and faulty gateways' own orders |
| The slowest failover, ms | 150 after a kill, 300 after a pause or cut | 852; 1,187; 1,280 | 392; 924; 536 | 0.45 | [The election on crowded cores, and the successor's first rounds](warm-takeover.md#all-of-it-together) |

`lease_expired` on `chaos` was 196,000 to 788,000 orders before. It is no longer among the three largest reasons, but its count was not kept, so the target of none is not shown.

| Not measured in these runs | Target | What is known |
| --- | --- | --- |
| `full`, even seeds: missed | 35,000 | A run of 6 s [denied 344,000](quiet-accounts.md#what-is-left). |
| Accounts with room for 10,000 mean orders: denied | 2,000 | They are [still refused nearly as often as the average](quiet-accounts.md#what-is-left). |
| `fragmentation`: the hot account's yield | 0.99 | 0.83 before. On simulated time the workload's denials [rose from 694 to 1,186](quiet-accounts.md#what-it-costs-a-calm-market). |
| Bytes to a gateway on `day` | A fifth | Terms sent fell [from 3.1 million a second to between 1.1 and 1.7](quiet-accounts.md#what-is-left). |
| `shock` on 12 gateways, at 2M and 4M orders/s: denied | 3,000; 15,000 | |
| `day` on 6 gateways at 200,000 orders/s: denied | 2,000 | |
| Recovery from an overload | 100 ms | |

## A build from halfway

It had the leader's beat, quiet accounts and the brief takeover, and was timed in turn with the old one on seeds 7903, 7905 and 7907.

| | Missed: before | Halfway | Over the true limit at their instant: before | Halfway |
| --- | --- | --- | --- | --- |
| `shock` | 117,090; 85,202; 86,947 | 91,745; 66,627; 61,746 | 0; 0; 0 | 1; 1; 5 |
| `day` | 304,119; 241,745; 257,700 | 222,678; 148,957; 189,777 | 1; 11; 1 | 0; 14; 1 |

Every run of that build had 1 to 31 violations of `leaked_budget`, [since fixed](bugs/holding-kept-under-the-pad.md).
