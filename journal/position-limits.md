# Position limits

## The problem

A risk desk wants to bound an account's lots in any one instrument, whatever margin allows. No gateway knows the position or
the other gateways' open orders, so the limit has the same shape as margin, but for each instrument and side.

## Options

| Option | Why not |
| --- | --- |
| Tell gateways the position, and check there | Sixty gateways could each approve the whole rest. |
| Stop the account once fills pass the limit | It reports a breach, and prevents none. |
| Level a budget for every instrument ahead of orders | 60 gateways times both sides of every instrument, nearly all never used. |
| Fetch the quantity for each order, as reduce-only orders do | Sound, but `check` would refuse every first try. |

The choice is the last, with the same table, messages, records and recovery, and with a stock on top: a gateway that uses the
right is topped up unasked. In the simulator 200 orders in a row then pass with no patience, after the first.
An account with no limit pays one test of a word that the check has already loaded, and one of a word of its own.

## What was not obvious

- A reduce-only sale and an ordinary one may fill in either order, so both rights count against the limit.
- Orders that were open before the limit hold no right. Their gateway reports them as a negative return, and the ledger grants
  nothing until every gateway has done so or has been reclaimed.
- The check tells the agent what it took in a record *after* the approval. In between the order counts twice, which is safe.
- With 60 rivals for the last 1,000 lots, only 500 passed at first. Each waiting order kept its gateway's few recalled lots
  alive by asking again. They now go back with the next answer.
