# Why an order's budget is elsewhere

`budget_elsewhere` took 50,000 to 75,000 valid orders per million of `day`, where any split must lose under 200. Tuning on simulated time had stopped helping.
So a trial build recorded every refusal, every ask and every levelling at full size, on a 32-core virtual machine. Smaller firms have leaders with time to spare, and show little of this.

## The count

Thousands of orders, in single runs of 4 s with 8 million orders each, on a quiet host.

| Why it was refused | `day` 9301 | `day` 9303 | `full` 9305 |
| --- | --- | --- | --- |
| Not asked, as the till had just been empty | 253 | 216 | 43 |
| Asked, and the till had too little | 66 | 69 | 13 |
| Did not wait, as the lender passed for late | 61 | 93 | 14 |
| No reply in time, often to a second ask | 41 | 23 | 13 |

On a crowded host, the lender's passing for late was half of all. It answers in 1 us, after 8 to 11 us on the way and in its queue, but for one ask in a hundred that was over 1 ms.

- **A stall passed for a slow network.** About 22 late replies in a row, or 1 ms, made a gateway stop waiting and ask once in eight round trips. A lender that was busy never gave up the core that it shares with the others.
- **Seven refusals in ten were of accounts with room for over 1,000 such orders.** The busiest had last been levelled 60 to 120 ms before. All 1,000 or so busy accounts stood in one queue.
- **Gateways could keep more than there was.** Each may keep 2.1 times its stock and two pads. Pads were a quarter of the spare, and as little as 30% of the spare is handed out. One account had 1,347 mean orders on gateways and 37 in the till, of a spare of 5,445.
- **A third of the asks were in vain.** Most were for orders that a move had refused. Four in five of those were refused again.

## What was changed

| Rule | In place of |
| --- | --- |
| A prompt lender passes for late only after about 160 ms. Meanwhile a gateway has at most four asks under way. | 22 replies |
| A lender gives up its core after eight asks, and is pinged when its term begins. | A whole time slice, and first orders that set up the mailbox |
| A busy account whose till is half empty, or that has had a refusal, is levelled first. | Its turn among the busy |
| Pads are 8% of what is handed out, and a busy account's stocks 15% beyond 100 mean orders. A till that runs dry counts as a surge. | A quarter of the spare, and up to 67% |
| A gateway waits in vain for a move's refusals 250 times a second, and twice for each that passes. | No limit |
| An ask is for money alone if the account has room for eight such orders. | Only if the lender had said so within 100 ms |

Thousands per million, in single runs of 4 s in turn, by switches in one build. None had a violation.

| `budget_elsewhere`; late; missed | `day` 9301 | `day` 9303 | `full` 9305 |
| --- | --- | --- | --- |
| Before | 56; 49; 176 | 53; 41; 138 | 11.0; 28; 43 |
| Lateness, the queue and plain asks | 20; 37; 96 | | 9.2; 22; 34 |
| And smaller pads and stocks | 25; 43; 129 | | 6.8; 22; 32 |
| And twice the least handout, and a quarter of the turns | 28; 35; 126 | 26; 39; 134 | 6.3; 22; 31 |

The last row is not in use. `price_move` went between 39 and 69 from run to run, which hides the rest on `day`. The third row's runs of `day` had lenders that were 6 to 8 ms behind, for lack of the limit on asks.
On simulated time, with turns of 1 to 4 ms and a tenth of the firm, the pads alone took `day` from 19.9 denied to 17.8, the stocks alone to 18.3, and both with the surge to 15.4. `full` went from 16.6 to 9.9.

## When the leader has no time

A full leader levels 5,000 accounts a second, and simulated time gives it any number. So a trial limited each of three shards with a tenth of the firm to 600, which took `day` 9301 from 13 denied to 27, much as at full size.
Single runs of 2 s, in thousands per million. Each row has the kept ones above it, but the first two changes are alone.

| Change | Denied | Asked | Recalls a second | Kept |
| --- | --- | --- | --- | --- |
| None | 26.8 | 49 | 6,100 | |
| Any review refills a busy account's till | 24.4 | 48 | 6,000 | yes |
| A quiet account's gateway may keep its last loan | 26.5 | 43 | 6,400 | yes |
| All dry accounts go first, in the order of their coming | 48.0 | 44 | 5,300 | no |
| The same, but the busiest first | 25.7 | 40 | 6,100 | yes |
| And first stocks are 7% of the handout, not 20% | 17.4 | 41 | 4,300 | yes |
| And there are none | 15.9 | 41 | 300 | no: at `peak` 20 asked, for 13 |

Before its first order, an account's stock is spread over all gateways. For a small one that is 60 slivers that fit no order, and each was recalled.

At full size, in single runs of 6 s, these gained little or nothing. On `day` 9303 `budget_elsewhere` went from 28.6 to 29.1, on a more disturbed host, and to 23.2 with no first stocks. Budgets sent went from 97,000 a second to 79,000 and 62,000.
At `peak` denials went from 1.7 to 1.1, and asks from 7.5 to 8.0, or 12.2 with no first stocks.

With round trips of 2 ms on simulated time, all of this took `day` from 109 to 112 and `full` from 157 to 159. So dry accounts go first only where loans are quick.

## Not built: a till in shared memory

A check could take a loan from its lender's memory with one atomic step. But the bench's gateways stand for separate machines: a run fails if two can write to the same memory,
and [no round trip is under 10 us](shared-memory-pipes.md#no-nearer-than-a-network). The gain would have come from dropping those two rules, and no firm with 60 machines would have it.

## Wrong guesses

- **That the count was free.** Its runs began with a stall, of about a third of a second on one host, probably while each check thread mapped its log. The backlog then flooded the lenders, so the openings of these runs were worse than a plain build's.
  It did show that a lender needs trust from its first prompt reply on.
- **That levelling is the split's cost.** The ledgers' profile is flat. The split is under a tenth of it, and valuing holdings more. A quarter of the turns saved a tenth of the levelling's time.
- **That slow accounts were recalled for a dry pool.** A lower mark for them changed nothing.

## What is left

- On `day`, about 20,000 per million. Nearly all find the till empty. A wholesaler's burst is of the size of its account's spare, of which a third or more stays back for the guard, and much of the rest is on its way back from the last gateway.
- An order that waits takes 19 to 33 us more at the median. The lender's part is 9 to 12, and 5 is the way back. The rest is the check thread's turn on a shared core.
- `fragmentation`'s hot account had a yield of 0.88 on a crowded host and 0.96 on a quiet one, with no first stocks. Over two in five of its orders wait, as its gateways have two mean orders each.
- In `bench large`, 63% of first orders were denied on a disturbed host, and 35% on a quieter one with no limit on unreviewed loans. Its calm stretches went from 30% to between 5 and 10%. What is left there is mostly replies
  after `loan_wait`: one ask in ten waited over 50 us for the core that four lenders share. Neither run had a violation. The limit stays, as it is what bounds the word's wait in a jump, and two runs show too little.

`experiments/why_elsewhere.patch` has the count, the limit on levelling and the switches.
