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

## Not built: a till in shared memory

A check could take a loan from its lender's memory with one atomic step. But the bench's gateways stand for separate machines: a run fails if two can write to the same memory,
and [no round trip is under 10 us](shared-memory-pipes.md#no-nearer-than-a-network). The gain would have come from dropping those two rules, and no firm with 60 machines would have it.
