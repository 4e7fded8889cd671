# Trading while the ledgers are far

## The problem

Once a shard's word was 45 ms old, a gateway took all that an account might have on order to be in the worst faller and the worst riser. Nearly all room was leased, so
no allowance bore that, and busy accounts stopped.

All figures are valid orders denied per million, on simulated time, one run each, for a tenth of the firm:

```
experiment_storms --gateways 60 --rate 2000000 --one-in 10 --centre-trip-ms 50 --workload day --seed 9 --seconds 10
```

`shock` and `full` have seed 12 and 6 s. No run had a violation.

## Steps

| Each with those above it | `shock` | `full` | `day` |
| --- | --- | --- | --- |
| Before | 109,000 | 772,000 | 972,000 |
| The feed's swing, without the ticks of the last `blind_max` | | 761,000 | 942,000 |
| Loans by scenario; room held back for the usual swing; terms with less to spare | 54,000 | 287,000 | 408,000 |
| No stocks of slack while slope is dear | 36,000 | 299,000 | 488,000 |
| Refused orders and the lender can't take what is held back; earlier refills | 35,000 | 203,000 | 271,000 |
| Twice the usual swing is held back, and not 1.4 times | | 186,000 | 223,000 |
| As it stands, with other changes to the ledger | 37,000 | 188,000 | 226,000 |
| Its option traders alone | 67,000 | 280,000 | 359,000 |
| The target | 25,000 | 90,000 | 100,000 |

Option traders were at 165,000, 908,000 and 971,000 before. With no added trip, `day` went from 13,500 to 7,600, nearly all by loans by scenario.

## What is left

| | `shock` | `full` | `day` |
| --- | --- | --- | --- |
| `price_move` | 31,000 | 26,000 | 52,000 |
| `budget_elsewhere` | 6,000 | 162,000 | 174,000 |

The median swing is 0.27 on `day`, and 0.52 is passed one time in twenty. So about 40% of the room stays back, slack is not lent, and 60 gateways share the rest over a long trip.

| Over 15 ms of `day`, the median | Swing |
| --- | --- |
| The worst fall plus the worst rise, as built | 0.27 |
| The larger of the two, if bids and offers did not share slope | 0.16 |
| The sum, with 50 ticks in each stride | 0.14 |
| Both changes | 0.08 |
| The hundredth name | 0.03 |

The worst names are cheap stocks with a tick of 0.05. Strides with ticks were not built: they need a tick size in each contract, and a second debit in the check, since slope would no longer be the charge.
Nor were cushions by scenario, which a full account needs to close while the word is overdue.

## Wrong guesses

- **Leaving out new ticks would end the cliff.** It gained 3%. The worst of 3,000 names moves two thirds as far in 15 ms as in 60, and there was no allowance to bear either.
- **Slack is free.** Stocks of it brought slope of up to three times the room, to accounts that used a third of it. Allowing them until they cost 60% of the spare gave 207,000 on `full` and 283,000 on `day`.
- **A lower ceiling is enough.** Each refused order took what lay between the allowance and the room, and the allowance was then cut again.
- **Keeping 30% of the spare back would spare the ledger much work.** On a fast `day` it saved 9% of the terms and 4% of the CPU.
