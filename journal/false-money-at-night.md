# False money at night

## The problem

Release a579be9 trusted every file and command. Each of these was shown on a running cluster.

| Night | Result |
| --- | --- |
| A statement cut before a 1:25 split, or such a split that nobody entered | Equity of 40,000 became 1,000,000. |
| A dividend of 10 in the statement, with the feed still at the close | 100,000 was counted twice. |
| A clearer's option marks | They were ignored, so the cash was wrong by the model's difference. |
| A real fall of 25% | It was taken for a split, and the holders' stops were cancelled. |
| A last price of 500.06, after 499.97 | Relays held the small move back, and the 500 call lapsed. |
| A 1:10 split | The adjusted option reached the venue as the standard one. |

They have one cause: books, contracts and prices each change at their own moment, and nothing compared the outcome with what was there before.

## The choice

**Every plan values each account before and after, and objects to a jump.** A load is judged twice, at the statement's prices and at
those that will be in force, and the smaller change counts: a new option mark may move the equity and leave the cash, or the reverse.
The allowance, 5% of equity, 0.1% of gross and 100, is a judgement. No real statements were at hand to fit it to.

Which price is right, where a statement and the feed differ?

| Option | Verdict |
| --- | --- |
| The feed's | A dividend counts twice. |
| The statement's, until the next tick | A fall after the close is undone, and the collar blocks sales at the true price. |
| Whichever has moved since the close | Wrong whenever the day is closed after the news. |
| The one that fits the holders' books | Chosen. New shares in step with the price are a split, and new cash in step with it a dividend. |

A dividend's holders could wait for the feed, as a split's do. But most dividends are under 1%, and a stock that opens higher would never
cross the border. So the feed's library replaces the stale price, at the one place that every node hears it from.

A split that nobody entered has no books to go by, only the size of the step. Waiting for the price to last proves nothing, since it will.
The cost is that a stock which really halves in one step stops its holders until an operator says so.

## Formats

Stored contracts, instruments and editions kept their layouts, because the adapter's books hold them too. New terms took bytes that were
zero, a root took the option's unused sector, and a rename is a turn of a place that keeps its id. Only a revision and a checkpoint's end changed.

An option's deliverable is a part of its multiplier, at most 1, so every bound that takes a delta to be at most 1 still holds. A 3:2 split raises the
multiplier, as clearing houses do.

## Wrong guesses

- A late fill was settled at the last close, and so only on the day after an expiry and never after a delisting. The books now keep each retired instrument's final price.
- The watch ended ten prices after `open-day`, and a new leader began it from its own first price. A feed that quoted the old shares for longer, or a
  failover at the step, made the false equity room after `gain_wait`. No count or time is safe, so a halving or doubling is now watched for all day.
- A leader that started in the middle of a day watched every stock for a split. One that was listed that morning and had risen by half stopped its holders after a restart.

## Not done

- **Ageing by rule**, so that a night needn't send every option. It helps only until the founding options have been replaced or
  revised. The cap of 300,000 revised contracts was a message's size, so that was doubled. At 600,000 options a new day still unseats leaders.
- **Giving a closed account's place back.** It is safe only with a generation in the account's id, which indexes tables in every part of the check.
