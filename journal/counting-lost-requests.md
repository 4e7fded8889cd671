# Counting the requests that a venue has had

## The problem

An order that goes ahead of its save is known only to its venue, if its adapter and its gateway are then lost. The successor closed that gateway's login as soon as its session was in step.
A venue that acknowledged 6 s late then had [an order whose charge had been freed](bugs/orders-that-only-a-venue-knows.md). So sending before saving could not be the default, and each order waited milliseconds.

## The options

| Option | Verdict |
| --- | --- |
| Ask the venue about each order by name, from the gateway's journal and ring | It was the plan. It needs a ledger to read a dead gateway's journal, and knows nothing of an unacknowledged order whose ring is lost. |
| Number the names densely, and ask about the next until one is unknown | A status request needs a side and a symbol, which nobody knows. The name has no room beside the token and the client's id. |
| Wait a minute, and trust the list | It only moves the limit, and every double loss would hold budgets for a minute. |
| Copy each order to a keeper's memory first | A round trip on each order's way, which is what was to be removed. |
| **Count by the session's numbers** | Chosen. It needs no other node, and covers acknowledged and unacknowledged orders alike. |

Each save has the next outgoing number, and the names of the requests that have yet to leave. The venue tells a successor which number it wants, as it must. The successor then waits for so many new names.

## What makes the count exact

A count that is too high calls an operator, and one that is too low frees a charge. So each doubt is settled upwards.

| Trap | Answer |
| --- | --- |
| Heartbeats and questions take numbers, and leave no name. | They wait for a save, but for 50 ms at most, as cancels must pass while the keepers are down. |
| An amend is saved before it has a number. | The save lists it. |
| The answer to a question may echo the name of an amend that never came. | Such an answer counts only for a new order. |
| The successor's own cancel has a name that the books lack. | It is noted as counted when it is sent. |
| A list of the day's orders has some that the books have forgotten. | A name with no ticket counts only if its serial is not among the login's saved ones. |
| The successor is lost too. | What is missing, and the names counted, are saved. |

## What the seeds found

The cluster's seeds had no adapter, which is how the bug escaped. Those from 5,000,000,000 run the shipped books, gate and journal against a venue that may be seconds late. Of the first 400, 17 failed:

| Seeds | Cause | Fix |
| --- | --- | --- |
| 13 | The fills of orders that had turned up waited, for up to 10 s, for those that had not. | Each is adopted as soon as a ledger wants its login closed. That gateway is then no longer heard. |
| 3 | The audit wanted the charge of an unacknowledged order whose ring was lost, which no record can have. | It takes the venue's quantity for that case alone. |
| 1 | Two successors in a row gave a cancel the same ClOrdID. | A repeated order skips the versions of every start since the doubt began. |

The FIX session itself is not in the seeds, as it reads a real clock and socket. `tests/fix_venue` has it against QuickFIX.

## What it costs

A venue that skips reports or resets its numbers now needs an operator after a double loss, where it might have got a wrong answer.
