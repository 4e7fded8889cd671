# Two words on prices

## The problem

An approval needs a recent word from its shard, and there was one word for all of a shard's 4,000 accounts. It waited until every account that a look had found was reviewed, and every one that a late gateway might hurt.
[Slow accounts make nine in ten of those reviews](quiet-accounts.md), and send 3% of the orders. In a gap the word was 60 to 150 ms late, and every account was then charged the swing of the worst names.

The question for a 32-core machine: once the word for busy accounts waits for no other account's review, how much of `day` and `shock` is left, and how much of that is the late gateways'?

## Options

| Design | For | Against | Outcome |
| --- | --- | --- | --- |
| A look cuts a found account's allowance by its excess drift, and reviews it later | One word | Each finding is new terms for sixty agents, and a full account has no allowance to cut. It does nothing for blind spots and debts. | Not built |
| The word has a bitmap of the accounts that it does not cover | No classes to choose | The check must read the bit and the word as one, and words overtake each other. It grows with the shard, and every account is still read before the word can go. | Not built |
| **A word for each of two lanes.** An account's terms name its lane. | The terms already reach the check safely. Only about a hundred accounts are read before the express word goes. | A second set of figures in each agent's turn | Built |

The common word holds for every account, so joining the express lane can take as long as it likes to reach a gateway. Leaving it is like any stricter term, and goes ahead of the journal.
`spec/lanes.pml` has these rules.

## What it gains

Single runs of 6 s at full size on a quiet 32-core machine, seed 8101, with no violation. Denials are per million valid orders. The age is the settled word's at the agents, in ms, and with two lanes it is the express one's.

| | Denied | For unseen orders | For stops | Age: p50; p99 |
| --- | --- | --- | --- | --- |
| `day`, one word | 97,000 | 25,500 | 10,400 | 19; 55 |
| **Two** | 58,000 | 8,000 | 3,800 | 19; 38 |
| Two, and over twelve late gateways still counted one by one | 90,000 | 30,400 | 6,600 | 23; 46 |
| Two, and the common lane's looks 7.5 ms apart | 98,000 | 28,800 | 12,800 | 19; 46 |
| Two, and the word waits for any gateway that is not silent | 101,000 | 64,100 | 800 | 21; 63 |
| Two, no blind spots, and every word settled at once. Unsafe | 60,000 | 1,500 | 800 | 7; 27 |
| `shock`, one word | 78,000 | 33,900 | 10,500 | 19; 109 |
| **Two** | 48,000 | 18,000 | 9,400 | 16; 38 |

The shock's worst 100 ms went from 99% missed to 69%. The third and fourth rows had nearly three times as many late gateways as the second, which their changes don't explain. So runs of one build differ by that much.

## What was left

The same machine on a slower host, in single runs of 6 s. Denials are in thousands per million, and times in ms as p50/p99.

| | Denied | Express: unseen orders; stops | Common lane, for prices | The leader's prices | Its wait for gateways | Between its words | The express word at agents |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `day`, 8101 | 146 | 41; 6 | 17 | 6/14 | 13/17 | 3/16 | 25/50 |
| `day`, 8103 | 138 | 42; 17 | 9 | 6/19 | 12/19 | 3/15 | 23/55 |
| `day`, 8104 | 181 | 57; 5 | 19 | 6/15 | 12/27 | 3/15 | 25/63 |
| `shock`, 8103 | 54 | 25; 6 | 3 | 5/10 | 12/16 | 2/10 | 21/55 |
| `full`, 8104 | 228 | 50; 2 | 20 | 5/17 | 9/16 | 3/17 | 25/50 |

No one wait makes the word overdue at 45 ms. Three of about 15 ms each add up with the agent's own. On `day`, **late gateways caused 85 to 95% of the time for which express accounts were stopped,** weighted by their orders.
About two were late at any moment, with a stretch of 0.3 at the median and 1.7 to 2.3 at p99.

## Late gateways

A late gateway is charged for every move from 15 to 30 ms before it was found, up to the present. But a word answers only for the moves up to its settled place, whoever holds the orders.
So [a trial](../experiments/late_gateway_window.patch) charged it from its own last report to that place, by the feed's swing. That is one number for each late gateway, and needs no pass over prices. The patch has its Spin model, tests and planted bugs.

Single runs on simulated time, in orders refused. None had a violation or an approval over the true limit.

```
experiment_storms --gateways 60 --rate 2000000 --one-in 20 --loan-round-trip-us 15 --lenders-spin 1 --centre-trip-ms 4 \
    --agent-turn-ms 1 3 --leader-turn-ms 2 7 --long-waits 0.02 12 --workload day --seed 8104 --seconds 3
```

`shock` has seed 8103, 2 s and `--long-waits 0.04 14`.

| | `day`: `price_move`; stops; unseen orders | Terms a second | `shock`: the same three |
| --- | --- | --- | --- |
| Up to the present. **Shipped** | 13,150; 5,891; 4,188 | 270,000 | 19,978; 534; 2,664 |
| Up to the settled place | 10,541; 3,147; 4,873 | 258,000 | 17,688; 457; 2,576 |
| And [10 ms of grace](../experiments/stragglers.patch) for the slowest eighth | 10,582; 4,633; 3,187 | 320,000 | 18,046; 674; 1,264 |
| Or 7 ms | 12,101; 6,930; 1,890 | 362,000 | 20,098; 712; 810 |
| Or an express account reopens as soon as its own spot ends | 10,609; 2,934; 4,878 | 258,000 | |

**It was left out for what it does on `hostile`.** A paused gateway's orders are then charged for a move up to 15 ms later. That keeps both bounds and gave no violation, but more approvals pass the true limit.
These runs had `--workload hostile --gateways 60 --rate 100000 --accounts 600 --tick-rate 50000 --seconds 6 --agent-turn-ms 1 3 --leader-turn-ms 1 3 --long-waits 0.02 12`, on seeds 8110 to 8113:

| | Over the true limit at their instant | After 5 ms, other than by passed bids |
| --- | --- | --- |
| The patch, but up to the present | 27; 52; 14; 56 | 0; 0; 0; 0 |
| The patch | 37; 283; 4; 77 | 3; 140; 0; 1 |
| As shipped | 24; 138; 14; 59 | 0; 0; 0; 0 |
| As shipped, but every account express | 27; 95; 3; 57 | 1; 0; 0; 0 |

These are single runs, and the rise rests mostly on one seed. The first column varies too much to say whether two lanes raise it. The patch's model also shows that a spot must last until its gateway has reported up to the settled place. The shipped one ends up to `price_grace` sooner.
On paper that adds as much to `blind_max`, if the gateway then stops again just as another is cut off. No test shows it, and the patch has the two lines that mend it.

Over twelve late gateways used to count as holding all of every account, which stopped accounts just when a leader was overloaded. They now count one by one. That happened 1 to 2% of the time, and was not measured apart.

## A backlog of reports

Reading goes first for up to 15 ms, and nothing was sent meanwhile. Now an express account's debt is reviewed between two slices of reading, and in a test a stop behind 400 reports leaves within 2 ms.
The patch above also gives the express lane beats during a backlog. Simulated work takes no time, and that has not been timed at full size on a quiet machine.

## Approvals over the true limit

Eleven stored full-size reports had any. In seven, the slowest came 58 to 81 ms into a `day`, at its opening gap, and so did all three bursts of 55 to 204. The approvals were not traced one by one.
The likely causes are that fewer refusals in a gap leave more orders inside the 5 ms, and that a debt's stop waited for the backlog above. Fourteen full-size runs for this entry had two between them, and none after 5 ms.

## Wrong guesses

- **Blind spots cost more than they save.** Without them the word waits for the slowest of sixty agents, and refusals for unseen orders were eight times as many.
- **A late gateway need answer only for what the word has settled.** That is enough for the bounds. But the larger charge is what stops an account at once when a gateway is already paused.
- **The word should wait less for stragglers.** What it gains in unseen orders it loses in stops, and it sends a quarter more terms.
- **The common lane could rest between looks.** It saves a tenth of a leader's core. But a sheet may lack new fills, and only the shard's look covers those within 5 ms.

## What is left

- Looks cost what they did. A leader reads about 900,000 common accounts a second, at 170 ns each, and 90,000 express ones at 430 ns. An account of 25 holdings is nine cache lines and 32 gathered prices, or about 40 ns from the last cache.
- The common word is up to 300 ms late in a shock.
- A late gateway still costs a pass over the accounts that it could hurt, which takes 2 to 7% of a leader's core, and a stop for those that can't bear it.
- A gateway could charge for late ones by itself, and only once they are 45 ms behind, if terms gave the most that any one gateway holds. That would spare market makers both the wait and the stops.
