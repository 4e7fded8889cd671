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
