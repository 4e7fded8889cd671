# Making the ledgers' cost follow activity

**The problem.** At the brief's size the ledgers took 1.4 cores with no orders, and 4.3 on `full`. The [rule for doubt](cost-of-the-fixes.md) then nearly doubled their work on `day`.

Unless it says otherwise, a figure here is CPU time on a busy machine, and only good for steering. "Simulated" is
`experiment_storms --seconds 1 --gateways 12 --rate 500000 --accounts 3000 --tick-rate 500000`, where caches are colder than a real leader's. "Real" is `bench` with one shard of 3,000 accounts and 12 gateways.

## What the counts showed

| Simulated, each second | `day` 7101 | `day` 7103 | `full` 7101 |
| --- | --- | --- | --- |
| Valuations, of about 35 holdings each | 98,000 | 23,000 | 2,500 |
| Of those, because some doubt had changed | 45,000 | 1,900 | 0 |
| Holdings whose price had changed since the last | 80% | 90% | 45% |
| Reviews that looks called for | 134,000 | 84,000 | 38,000 |
| Accounts read at each look | 99% | 99% | 98% |

## Valuations

- **A version of doubt for each name.** An account is valued again only if a span of its own has changed. On a wild day it often has.
- **Valuing only the names that moved** was not built: nearly all have. So each holding got cheaper instead. A stock is two numbers (`model::Line`). An option's 27 cells share nine logarithms.
  A doubted name takes one pass over the scenarios, where it took four, and sums for a cap are kept only under a cap.
- Together, on `day` 7101: the ledgers went from 5.9 simulated cores to 3.9.

**A large book** of 100,000 options took longer to value than `leader_timeout`, so its shard never kept a leader. Beyond 8,192 holdings, a valuation now prices one slice of 2,048. Each holding's slopes already
count from its own price, so the other slices are as sound as any old valuation, and one that has never been priced stands at the run's prices. Its doubted options are bounded by their slopes.
What still grows with the book is cheap for each holding, or rare: reading the slopes, a run's snapshot, sudden gains, a ruling, and a firm's model with groups.

## Looks

Accounts were in classes by their leeway, and a class was read once *any* name had moved that far. Among 3,000 names some cheap stock or future moves 0.03 to 0.25 of its range in every 1.5 ms, so the classes spared nothing.
The reading took 0.17 cores of a real leader with no orders.

| Option | Verdict |
| --- | --- |
| Push each tick to its holders | Not built. About a third of all holdings tick between two looks, and the index changes with every fill. |
| One dense array of 8 bytes a holding | Not built. Perhaps three times faster, but it still grows with idle accounts. |
| A band for each name, and a bitmap of its holders | Chosen. An account that can bear the worse end of every band sleeps until one of its own names leaves its band. |

Bands cost an account 0.4 to 0.9% of its gross on `peak` and `full`, and about 20% on `day`, where few sleep. By themselves they gained only an eighth (0.157 cores to 0.138): the median account had 0.06 to 0.4% to spare, as all
the rest of its room was leased. Once a large shard kept 30% of each spare back, and the drift got the part of the leeway that the classes had needed, the reading fell to 0.036 cores.

## Standbys

A standby woke every 500 us, which cost more than its work. At rest it now wakes every 4 ms: 0.018 real cores for 0.041. It is awake while its leader is silent, it lags, or a peer or a gateway talks to it.

## Sheets

Over four fifths of the rows that were sent were the run's, which change only with a run. A sheet now goes as the rows that changed. It also listed the lots of every option and traded name, which nothing read any more.

## A beat lost

The plan was a 10 ms beat for all that is not urgent. [One patch](../experiments/ledger_beat.patch) lets an account be levelled only once in each rest, after a burst of three, and can stretch the leader's tick.
Valid orders denied per million, simulated for 1.5 s with 60 gateways, 1,800 accounts and 300,000 orders and ticks a second, on seed 7101:

| Rest | Leader's tick | `full` | `day` | Messages to gateways a second, on `day` | Budgets in them |
| --- | --- | --- | --- | --- | --- |
| None | 0.5 ms | **5,570** | **19,895** | 331,000 | 271,000 |
| 3 ms | 0.5 ms | 9,617 | 22,788 | 335,000 | 273,000 |
| 3 ms | 1.5 ms | 11,790 | 24,773 | 261,000 | 274,000 |
| 10 ms | 0.5 ms | 32,259 | 30,251 | 342,000 | 246,000 |
| 10 ms | 1.5 ms | 29,647 | 33,586 | 251,000 | 253,000 |
| 25 ms | 0.5 ms | 58,441 | 44,519 | 330,000 | 218,000 |

Any gain in CPU was within the noise of a third. Probably most levellings are of accounts that come up seldom anyway, while a busy one's lender runs dry as it rests.
Only a gateway that has reported no use for a second now hears of fewer looks: one in 3.75 ms.

## What is sent

Simulated `day` 7101 with 60 gateways and a quarter of the firm, in its first second, in MB: stocks by scenario 64, sheets 56 (with each session's first ones), budgets 36,
headers 35, terms 22, words 17 and spans 14. So 40 MB/s for the whole firm is out of reach while every gateway hears of every account, and each tick has a message for it.

## Scalar loops

`objdump` showed that several loops over the scenarios had no vector instruction, as the compiler could not rule out that a store changed the lambda's captures. `for_scenarios` now copies the lambda.
Those loops had been about a tenth of a leader's time on `day`. Without AVX-512, a holding's table of cells was also built byte by byte: adding it now takes 175 ns for 249.
A loop for stocks that needs no table took 119 ns there, and 70 for 77 with AVX-512, and was left out.

## Where it stands

One run each, with all processes on four cores, and other changes between the two:

| A real leader's cores | Before | After | What is left |
| --- | --- | --- | --- |
| `peak` at 10 orders/s | 0.44 | 0.25 | Waking and messages 0.10, every account's turn 0.05, looks 0.04 |
| `fragmentation` at 150,000 orders/s and 15 gateways, for the last steps alone | 0.59 | 0.51 | Levelling 0.18, looks and their reviews 0.10, messages 0.07, debts 0.04 |

Four such idle shards with their standbys would take 1.2 cores, for a target of 0.4. The next steps are a levelling that touches only the gateways that reported,
no turn for an account that sleeps, a leader that sleeps between looks while it has no orders, and terms and sheets for holders alone.
