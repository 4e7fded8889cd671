# Placing budget when no loan comes in time

## The problem

On [separate machines](where-the-time-goes-on-separate-machines.md), `budget_elsewhere` took a fifth of `day` and of `full`, where the [floor](pulling-budget.md#the-floor-and-one-owner) is a thousandth. Datagrams of loans were over half of a leader's packets.

The figures here are from simulated time, with a twentieth of the firm on 60 gateways and a round trip of 6 ms. Each is one run, in valid orders denied per million:

`experiment_storms --workload day --seed 8501 --gateways 60 --rate 2000000 --one-in 20 --tick-rate 10000 --risk-cores 2 --seconds 3 --round-trip-us 6000 --loan-round-trip-us 6000 --lenders-spin 0`

## What any split must lose

The floor picks each gateway's share in hindsight. But a fund's basket is over in a millisecond or two, and comes to any of sixty gateways. So the recorded orders and rooms were replayed through a split that takes no time, knows only the past, and counts in money.

| | `day` | `full` |
| --- | --- | --- |
| The real nodes, which also net orders by scenario | 71,000 | 68,000 |
| Every gateway has all of the spare, which is unsafe | 16,000 | 900 |
| The best rule that was found, handing out all of the spare | 66,000 | 63,000 |
| The same with twice the spare, as if both sides of each quote netted at once | 47,000 | 38,000 |

**So tens of thousands are lost by any rule that was tried, and the floor is no yardstick for bursts.** That is an estimate and no proof. With the real nodes, over half of what the best rule denies comes in a gateway's first 15 ms with an account.
Only [home gateways](home-gateway.md) cure that.

The rest of the gap to the real machines is lateness at the centre:

| `day`, before any change | Denied |
| --- | --- |
| Prompt nodes | 73,000 to 76,000 |
| No lender at all | 80,000 |
| No stocks by scenario, as with a late word | 93,000 |
| A leader that levels 300 accounts a second, which is 6,000 at full size | 95,000 |
| A round trip of 9 ms, and turns of up to 8. A late word cut what is handed out to 0.3 to 0.6 of the spare. | 177,000, of which 143,000 for budget |
| Nine tenths of the spare handed out, in place of two thirds | 69,000 |

## What was built

| Change | Its gain alone |
| --- | --- |
| **A gateway's chance goes by its visits,** which are its agent's turns with orders. One basket of 300 orders had counted as 300 proofs of where the next would come. Twenty visits are remembered, or more where orders come singly. | In the replay, 6 to 8%, and as much again for the shorter memory on `day` |
| **Each stock is less by 0.7 of a visit,** so unlikely gateways get none, and likely ones a whole burst | In the replay, 30 to 40% on `day` and 15 to 20% on `full`. With the real nodes, 7% on `day`. Fewer stocks by scenario are sent. |
| **The leader refills a late gateway from the till as it reads the report,** with no review | 3 to 4% on `day`, and nothing on `peak` |
| **A late lender is asked once in eight round trips, and pinged once in sixteen.** Pings had gone on at 1,000 a second from each gateway. | It costs 2% |
| With quick loans, a gateway with no recent order may keep eight mean orders, and not one | On `peak`, a tenth fewer orders wait for a loan, and no more are denied |

Together they take `day` from 71,600 to about 62,000 and `full` from 62,000 to about 60,000. `peak` goes from 4,100 to 4,400. The replay promised more, because the real nodes already had some of it by netting.

Counting visits exposed a flaw with a lender that is near but sleeps. In the midst of a basket, its use made the other gateways' stocks seem less than ample, and they were handed the pool. The pool now keeps four surges there too.

## What failed

- **Asking ahead, so that the leader need not level.** Gateways already did. A burst is over before any reply, so the whole lender is worth 5%.
- **Several asks in one datagram.** Not built. A gateway sends a shard only about one ask in a round trip, so it would save nothing.
- **Refilling at 80% of the target, with a smaller pool:** 5% fewer denied, for 30 to 45% more budgets to send.
- **Keeping half in the pool before an account's first order.** Most recalls only gather that first even spread. A quarter to a half fewer were sent, and `peak` denied 17% more. Recalling lazily for slow accounts added nothing.
- **Putting off levellings while the till has money,** as with quick loans: no change, even for a leader that is short of time.
- **Guessing the chance of a new gateway from those seen once:** no change in the replay.
- **Counting a report as one visit,** which needs no new field. A steady flow is reported seldom, and so passed for rare bursts. One of three equal gateways then had too little to trade through the loss of a feed.
- **Concentrating stock while still counting orders:** `day` gained 6%, and `full` lost 13%.

`experiments/far_split_trials.patch` has the switches and the replay.

## Netting within the check

The check takes each order's whole charge until the agent has read it, so a market maker's burst needs twice its room. By the replay, netting within the check would gain a quarter to two fifths.

**With the real nodes it could gain an eighth.** `experiments/netting_at_once.patch` lets the agent read and settle each order before the next is checked, which stands in for a check that nets by itself. With the command above, in orders denied as `budget_elsewhere`:

| Workload, seed | Today | Netted at once |
| --- | --- | --- |
| `day`, 9521 | 25,865 | 22,410 |
| `day`, 9525 | 16,805 | 15,527 |
| `full`, 9523 | 16,877 | 14,619 |

That is 4,000 to 11,000 per million, where separate machines lose hundreds of thousands to late words. The agent nets only an account that is short, so a check could do a little better in a first burst.
It was not built. The check would have to price the ring's unread orders by scenario, and know which of them the agent has already given back.
