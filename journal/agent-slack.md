# Giving the agents slack

## The problem

With 60 gateways, the agents filled their nine cores even at `peak`. One that is late makes every shard's word late, and is a blind spot for its accounts.

Figures are from 32-core AMD virtual machines at full size, in single runs of 5 or 6 s on seed 7201. Their hosts were noisy: an empty check was late for 1 to 8% of its orders.
Shares of time are from samples at 299 Hz.

## Questions for a 32-core machine

1. Where does an agent's time go, and which term of the guard refuses?
2. Why do single turns take 50 to 100 ms?
3. What do fewer turns gain while cores are short?

## Where the time went

| Share of the agents' CPU | `peak` | `day` |
| --- | --- | --- |
| Taking in terms, stops and budgets | 11% | 16% |
| of which a hash map of early stops | 3.4% | 5.0% |
| Prices | 11% | 10% |
| The kernel | 9.5% | 7% |
| Sweeps | 2% | 9% |

The rest is orders, and no function has 4%. On `day`, by the dearest term of each refusal for prices: the swing on unseen orders 69%, stops 13%, holdings 12%, and the guess for a late agent 6%.
The old labels had put over half on the late agent.

**In a shock's first 100 ms, 42% of the agents' CPU was page faults,** and 14% in the next 300. A fresh page costs these machines up to 7 ms a MiB.

## What was changed

| Change | By itself |
| --- | --- |
| An early stop lies in its account's line on the Board | The map's 3 to 5% are gone. |
| Memory for tallies and gap lines is taken for half of the accounts, not an eighth, and for a flood of reports. The log of traces no longer doubles on all nodes at once. | Not timed apart. It costs a gateway of 12,000 accounts about 20 MB. |
| A turn takes at most 768 reports | A shock had 60,000 cancels reach one gateway in a turn. |

Leaving a gateway's own budget out of the unseen orders was not built. On simulated time it gained 4% on `day` and `full` and lost 2% on `shock`, for one more number that the check must trust.
