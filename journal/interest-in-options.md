# Interest in an option's value

Options were valued with no interest. A two-year index put far in the money, bought at its fair price at 4%, was valued at a fifth more at once. That
made 49,000 of false equity, and so false room.

| Option | Verdict |
| --- | --- |
| A forward as one more price for each expiry | Each needs ticks, a place in every table of moves, and a rule for doubt. |
| A discount factor in every formula | Runs, charges, slopes and bounds each have their own, in doubles and in lanes of floats. |
| **Discount the strike and the delivered part** | `D x Black(F, K)` equals `Black(S exp(-qT), K exp(-rT))`. Both pricers already take a strike and a part. |

Only the last was built. The check does no more work, and a firm with no rates computes no exponential. Rates can't be negative, so the discounted
terms are never above the plain ones, and every bound on a slope or a vega that takes the plain ones still holds.

The formula is for exercise at expiry. An American put can be worth more, and its seller would then have false equity. So only options that settle in cash may have a rate.

A load that changes a rate counts as an unbounded growth of unconfirmed orders, as a change of sector does. Days that pass count as a move of the price.

## What is left

- A delivered option has no interest or dividends, so a long-dated put is still overvalued unless a load gives its mark.
- Nothing notices a missing rate.
