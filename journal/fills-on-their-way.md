# What a fill may lose before it is booked

A gateway reports a fill only by its charge. Until the drop copy brings it, the ledger can't tell what prices do to it, and takes it
to be in the worst mover once it is `price_grace` late.

One seed in 6,000 gave a `stale_approval`: an exchange's fills were stalled, prices fell, and the shard changed its leader. The new
leader counted the rise from its own first prices. Reading the code showed two more holes of that kind, which no seed had found:

- "late" meant that the exchange was silent, but one that sends heartbeats may be behind, or hold back one fill;
- the prices that the rise is counted from stood still, although fills go on during a stall, and a silent gateway
  approves orders until its lease ends.

| Option | Verdict |
|---|---|
| Stop every account that has a late fill | Safe, but a slow drop copy would stop accounts with plenty of room. |
| Follow two sample fills for each exchange | Nearly free, but it misses a fill that comes out of order. |
| Queue each report that is ahead of the books | Chosen. It costs one more look at the account for each such report, which was not measured. |

A new leader starts from the range of prices in the books, with no grace. The range widens with every price, and is replaced as the
drop copy advances. `UnbookedFill` in `tests/simulation/late_fill_test.cpp` has a test for each hole.

## A fill that later ones overtake

The books know only sums, so later fills of the same account and gateway made up for a late one. Its age and its rise were forgotten, and
`OvertakenFill` overspent by 820 of 20,000.

| Option | Verdict |
|---|---|
| Add no fill to the booked sum while the drop copy's ids have a gap | Built. One late fill counts all of the shard's later ones twice, which refused orders that had room. It also changes what stored records mean. |
| Take a report as booked only once the gaps that there were then have closed, and keep the rise as long | Chosen. |

Between the booking of an overtaking fill and its gateway's report, the sums still hide the late one's loss beyond its charge. With that gateway cut off from the exchange,
1,600 lots were approved on room for 1,158, as `KnownIssueOfAnOvertakenFill` shows. An adapter never sends fills out of order.

## What an order had lost while it rested

A fill leaves its gateway's budget at what it held, which is more than its token's charge once prices have gone against it. The drop copy has only the charge.

| Option | Verdict |
|---|---|
| Report the difference once, and keep it in the leader | A successor doesn't know of it. |
| Journal it too, once it is 1% of the fills on their way | It is still lost with a report that a dying leader never saved. |
| A running total for each gateway and exchange, beside that of the charges | Chosen. A successor learns the rest from the gateway's first report. |

The books count it as part of the fills on their way, so the leader keeps nothing of its own. It costs a record of 25 bytes for each
report of fills that had risen, which was not measured.
