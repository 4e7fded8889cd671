# A word on prices that waits for no other work

## The problem

Accounts with room for 10,000 mean orders were still refused as `price_move`. The questions for a 32-core virtual machine were what those refusals look like, which change has the highest ceiling,
and what a leader does between two words that are 35 ms apart. All runs are single, of 10 s, at full size. Counts are in thousands per million valid orders. None had a violation.

**The aim was not reached.** What was built gains less than runs differ by. The measurements below say what stands in the way.

## What the refusals are

[A trial](../experiments/refusal_ceilings.patch) wrote down one refusal in 16, and the age of each word at each hop.

- **Most fall in about a second of a `day`:** a storm, or a burst of fills. Between those the word is 20 ms old at the agents, and almost nothing is refused.
- **In those spells the leader was late, more than the gateways.** The median report was 5 to 10 ms old in most, but words left 25 to 45 ms apart. A cycle had up to 15 ms of reading, up to 13 of levelling and waiting reviews, and up to 17 of express reviews.
- **Those reviews were valuations,** at about 100 us each. After a storm most names are in doubt, and each fill in one forced a valuation at the next look.
- **A late gateway's spot grew for as long as it stayed late,** though it kept reporting. One name's jump kept a stretch of 22 for 400 ms, and stopped 390,000 orders. [Spots had just been made to last longer](bugs/spot-ends-too-soon.md), and the part of that was not measured.
- The refused accounts send about 10,000 orders a second. Of their room, 0.33 to 0.42 was in use, 0.22 in stocks and up to 0.09 with the lender. Their terms bore a swing of 0.17, and met one of 0.4.

## Ceilings

| `price_move`; `budget_elsewhere` | `day` 9101 | `day` 9102 |
| --- | --- | --- |
| As it was | 148; 55 | 165; 67 |
| A fifth of the swing. Unsafe | 66; 68 | |
| The word skips the slowest 15 gateways, at no charge. Unsafe | 101; 44 | |
| Both | | 60; 95 |
| A later build, with short rounds | 118; 44 | 146; 62 |
| And it skips the slowest 8. Unsafe | | 110; 62 |
| And busy accounts' leases bear a swing of 0.6 | 91; **88** | |

So no change to the guard alone comes near the target, and smaller leases only trade one reason for the other. With a small swing, the worst mover on all holdings becomes the largest cause.

The recorded refusals with an overdue word were also judged again, by the last sampled review 40 ms before. That is rough: 7 to 8% pass even as told. The part that would pass:

| | 9101 | 9102 | With 0.3 of the swing |
| --- | --- | --- | --- |
| As told | 8% | 7% | 59%; 47% |
| Terms with nothing to spare, and no rounding | 28% | 21% | 73%; 60% |
| And the lender's share counts as allowance, which is unsound | 59% | 36% | 84%; 67% |

## What was built

| Change | What it did by itself |
| --- | --- |
| A round between beats has one job, and ends by its `Effort`. The express lane comes first in a beat, and all else then has as long as that took. | On a simulated leader that [pays for its CPU](../experiments/leader_pays.patch), the settled word's p99 went from 38 and 34 ms to 23. Refusals stayed, and the common word's p99 went from 134 and 92 ms to 268 and 738. |
| Reading has as long as all else has just had, from 3 to 15 ms. | Not measured apart |
| A look counts a fill in a doubted name at the worst of its span, and leaves the valuation to levelling. | Not measured apart |
| A late gateway answers for the feed's swing since its last report. A silent one keeps its range. | Not measured apart. `spec/late.pml` has the rule. |
| An agent looks for leaps and jumps only among names that have stepped. | From 12% of the agents' time in a storm to about 1% |

In turn, on one build with and without them. The second pair of rows is a later build, on a busier host.

| With; without | `price_move` | Missed | Stopped, thousands of orders | Over the true limit at their instant | After 5 ms |
| --- | --- | --- | --- | --- | --- |
| 9101: short rounds, stocks' fills and steps | 118; 125 | 206; 219 | **517; 411** | **4; 0** | 0; 0 |
| 9102 | 146; 153 | 250; 274 | **1,109; 756** | 0; 0 | 0; 0 |
| 9101: all five | 174; 181 | 248; 263 | 461; 565 | 0; 1 | 0; 0 |
| 9102 | 191; 192 | 287; 295 | 680; 797 | 0; 0 | 0; 0 |

In the last two the settled word's p99 at the agents was 101 and 109 ms, against 101 and 92 without. So **the word is not proved prompter at full size.** `shock` was played once, before any change.
Simulated `hostile` on 9110 and 9111 had no violation. It had 4 and 47 approvals after 5 ms, where the build before had 1 and 88, all by bids that the market had passed.

## Not built

| Design | Why not |
| --- | --- |
| Each order prepays its name's usual step | It has the highest ceiling. See below. It changes every charge, the marking of orders, the proofs of a block and the feed's protocol, and a width that grows must have all orders marked again. |
| Strides that allow for the tick | They take off only a fifth to two fifths. Wild names move further than cheap ones bounce. |
| Gateways charge for late ones by themselves | The ceiling is a quarter to a third of `price_move`. One gateway holds 0.12 of a refused account's room at the median, so several late ones are much of it. |
| Fewer terms | Slow accounts make 85% of them, and no few stand out: the worst 1,000 of 11,500 make a fifth. [A sixth as many](quiet-accounts.md#wrong-guesses) once gained nothing. |

The worst fall plus the worst rise over 15 ms, as median/p90, from the ticks of three days:

| | 9101 | 9102 | 9103 | What it adds to a mean order |
| --- | --- | --- | --- | --- |
| As it is | 0.24/0.33 | 0.24/0.37 | 0.23/0.37 | |
| Less one tick | 0.19/0.30 | 0.18/0.32 | 0.14/0.18 | 0.5% |
| Less 1.3 times the name's largest recent move, learnt each 100 ms | 0.07/0.16 | 0.07/0.18 | 0.04/0.08 | 2 to 9% |

## Wrong guesses

- **Late gateways make the word overdue.** With the slowest quarter skipped for nothing, it was as overdue as before.
- **Short rounds would end the late words.** A beat itself still took 9 to 13 ms, for doubted fills in options. Those are bounded now, and the p99 at the agents has not moved. Where it now waits is not traced.

## Approvals over the true limit

The question for a 32-core virtual machine: which approvals come over 5 ms after their tick at full size, and what did the gateway's guard know when it passed each?
The count had risen from 97161919 to c18f1281 in three pairs of six. Here 544c9492, [with a trace](../experiments/late_approvals.patch), is played in turn with 97161919 without one. Figures are at their instant/after 5 ms.

| | 97161919 | 544c9492 |
| --- | --- | --- |
| Full size, 4 s: `day` 9111, four times | 28/26; 2/0; 4/1; 3/0 | **53/15; 52/4; 50/1; 58/37** |
| Cores stolen in those | 0.9; 1.5; 3.9; 1.8 | 5.1; 0.1; 0.2; 3.0 |
| `shock` 9601; 9603 | 0/0; not run | 0/0; 6/5 |
| Simulated [as before](two-words.md#late-gateways): `day` 9110 to 9112 | 0/0; 12/0; 0/0 | 0/0; 11/0; 0/0 |
| `shock` 9110 to 9112, 9601 and 9602 | None | None |
| `hostile` 9110 to 9112 | 47/1; 114/88; 31/1 | 46/0; 94/67; 26/0 |
| Simulated with no options: `shock` 9601 to 9604 | 3/0; 0/0; 5/0; 37/37 | 13/0; 0/0; 1/0; 6/6 |

No run had a violation. **The rise shows again at full size, and not on simulated time. Its commit was not found.**

**On `day`, all 57 late approvals followed the opening gap by 5 to 12 ms, on gateways that had not yet seen it.** Their accounts were in the common lane, and the worst was 43 million over. Two rules passed them, and neither has changed since 97161919:

- **42, in three runs: `may_gap` was off.** The guard knew that it was 2 to 11 ms behind, but assumed only a slide, of under 0.05 scan ranges. Names gapped by up to 2.2. With `may_gap` it assumes a whole range.
- **15, in the run where it was on: the guard did not think itself behind.** `prices_due` allows the stream's last two intervals, up to 12 ms, and `watched_until` adds a turn of 2.9 ms. [No rule but refusing](late-prices.md#why-no-cheaper-rule-is-complete) closes that.

**The late ones on `shock` were all by passed bids,** which the promise does not count. At full size they were under 410 over. On `hostile` all but one were by such bids. That one was 5 over in a room of 119,787, for 11 ms, near a fault.

These are guesses, and none was tried:

- The feed decides that it awaits an opening only in a sweep, every 0.67 s, and this day opens after 44 ms. So `may_gap` is probably on only by luck. Deciding it at each 10 ms glance is the first thing to try.
- The old build may only have refused more around the opening. It missed 395,000 to 514,000 per million, and the new one 235,000 to 315,000 in three runs of four. One account's burst is 23 or 24 of the count in three runs.
- ad5bb1a7 lets a relay's pace grow up to three times as fast with its queue, to 4 ms, which would make prices later and `prices_due` laxer. The other suspects are in estimates and the leader, and no trace points to them.
- The 0 to 2 on a simulated `shock` across 7a54e8ab did not show again, and that commit was not played alone. The three pairs that first rose were not played again either.

With `free_lateness` planted, seed 133 failed because its journals could not be read back. It passes unplanted, and that was not traced.
