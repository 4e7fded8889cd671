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

## Wrong guesses

- **Blind spots cost more than they save.** Without them the word waits for the slowest of sixty agents, and refusals for unseen orders were eight times as many.
- **The common lane could rest between looks.** It saves a tenth of a leader's core. But a sheet may lack new fills, and only the shard's look covers those within 5 ms.
