# Orders at a small print

**This was built, and [taken out again](#why-it-was-taken-out).** The rest describes [the patch](../experiments/lone_leaps.patch).

## The problem

A false print of under two scan ranges priced every new order in its name. At a print of 111, a bid that needed 2,300 at the true 100 passed on 1,500, and a put was cheaper to write. A dead gateway's bid that needed 20,800 held 12,600.
At a low jump a bid paid the print's margin, and put its account in deficit when the print ended.

The ledger already values a *filled* lot in the market that a step has left. So the check approved orders whose fills stopped their accounts at once.

## Options

A real step is the same input until it has lasted, so every fix costs sound orders. The choice is which.

| Option | Outcome |
| --- | --- |
| Believe the print, as before | No cost, and the wrong answers above. |
| Charge at the worst of every sudden span, unless most names have moved | Built earlier, and taken out: four scenarios refused sound accounts after a real step, and a gateway's restart stopped one. |
| Charge only the margin at the worst, and not what the limit gives away | Not built. That bid pays 1,332, and still passes. |
| **Charge at the worst after a lone leap** | Chosen. Slides, creeping moves and gaps of a market or sector are charged as before. |
| The same, and a bid at any low print pays the earlier margin | Built. Every bid after a real fall of one name was dearer, and three more scenarios failed. Kept only for jumps. |

A leap is a sudden step from one tick to the next. It is lone if at most 16 figures of its kind, and at most a quarter of the names, leap in that second, and at most half of its sector is in doubt.
The leader judges that, and tells gateways with the span. Its successor finds the leaps in the noted stays, so nothing more is stored.
A gateway takes each of a few leaps for lone until it is told, since the order that chases a print comes first.

New and adopted orders now pay alike, which ends the objection about restarts. Cover pays for what it is through the price that was left. The games found that: two of 1,200 gave cover for an option sold at 0.01.

Holders can still get out. A reduce-only order is spared, and so is a stock or future order that the account's sheet shows to be no larger than what it undoes. The room has taken that step already.

## Cost

After a real rise of 7% in one name, a bid at the market is over 40% dearer until `gain_wait` or a confirmation. One that does not fit is refused with `price_move`, and not blocked.

Valid orders missed per million in `experiment_storms --rate 100000 --accounts 2000 --gateways 12`, on simulated time, one run each. No run had a violation. It was not timed at full size.

| Workload | Seed | Before | After |
| --- | --- | --- | --- |
| `shock --shape market` | 9601 | 7,805 | 7,805 |
| `shock --shape market` | 9602 | 1,940 | 1,940 |
| `day` | 9601 | 5,431 | 4,687 |
| `day` | 9602 | 7,144 | 7,675 |

An earlier form of the rule changed nothing in the shapes `gap`, `name`, `sector` and `second-leg`, nor on the day of seed 9603.

Six scenarios had a bid pass at its plain charge after ALFA alone had leapt. They now move its sector with it, and assert what they did. Two asserted the print's margin for a bid at a low jump, and now assert the earlier price's.

## Why it was taken out

The outside check of the promises found 2,100 orders overcharged in one run. Two of that firm's four stocks had fallen 5% together, which is no lone leap. Eleven seconds later, after faults of leaders and a pause of the feed, one of the two began to count as lone.
For the rest of the run, 52 s, a sale of it paid 3,000 a lot where it could lose 1,900. Why the verdict changed is not traced. It rests on how many leaps a node counts within one second, which a successor or a resumed feed can change.

One of the 2,100 came after a lone step in a volatility, and so followed the rule. The check would have to learn that case.

Before it returns, the verdict should be made once and noted with the stay, and the seeds should fail if a market's gap is ever charged as lone.

## What is left

- A print that creeps, or comes while most of its sector is in doubt, or with many others, is charged as a real move.
- A spread keeps its netting at the print. Without that it would pay for each leg alone.
- Each of several sales is spared if it is no larger than the holding. Options on the name and adopted orders count towards that size.
- A bid counts no higher than a low print, unless it is new at a lone jump. It can't lose more than that by filling.

**Tests.** `LoneLeap`, and `MisprintGames.ChargeOrdersAtALonePrintByTheTruth`, which catches the planted `lone_leap_is_believed`.
