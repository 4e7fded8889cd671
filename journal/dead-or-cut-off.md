# Dead gateways, or a deaf centre?

Giving a gateway up seals its journal and closes its logins, so an outage of the centre must never be taken
for 60 deaths. Our first rule was a majority: a shard judges only while half of the gateways renew.

The promise suite found what that costs. With two of its three gateways down, their budget stayed held past
the promised 2 s. A firm that loses its larger hall would trade on from the smaller one with whatever slivers
it happened to hold. We first wrote this down as an exception, saying that a shard can't tell the two cases
apart. That was wrong: it can't with its own ears alone.

## Options

| Rule, when fewer than half renew | Most gateways die | The leader is cut off from most | The centre is cut off with one gateway inside |
| --- | --- | --- | --- |
| Judge nobody | held until they are replaced | right | right |
| Judge if any gateway renews | freed | seals healthy gateways | seals healthy gateways |
| Ask the keepers | freed | right | seals healthy gateways |
| **Ask the keepers, while every exchange is heard** | freed | right | right |
| Ask the exchanges who is logged in | freed | right | right |

We built the first and the fourth. Each column is a scenario in `tests/simulation/failure_test.cpp`; the other rows are
by reasoning. The last row has the best witness, but needs a new message from every exchange adapter. Keepers already
tell a standby for how long a journal's writer has been silent, so the chosen rule needs no new message, and sends
nothing while half renew. Recovery can't finish without the exchanges anyway, but a gap in hearing one does cost another term.

`peak --seconds 12`, with 40 of 60 gateways wiped from 3 s and started again from 8 s; seeds 8520 to 8522, alternately:

| | `reclaim_ms_max` | Refused as `budget_elsewhere` |
| --- | --- | --- |
| Judge nobody | 6,897; 6,986; 7,100 | 77,977; 119,525; 119,404 |
| Ask the keepers | 1,699; 1,616; 1,650 | 53,968; 75,007; 75,508 |

Missed orders were level, at about 350,000 per million, since nearly all were sent to dead gateways.

## What failed

The first version freed one shard in time and left the other, whose leader had died too, for 2.4 s. Once the first shard
had sealed the journals, the keepers heard from *it*, and reported that the writers were alive. A fenced journal now
counts as lost, however lively.

A review then found two cases that the plain majority had got right:

- With two of five gateways dead, and a third cut off from the leader alone, the leader counted two of three. It kept the lead
  and sealed a healthy gateway. A leader with a minority now hands over unless it hears *all* that the keepers hear.
- When a centre's network came back for one gateway 1.2 s before the others, those were sealed. A leader that has heard no gateway
  and no exchange now waits 10 s before it asks the keepers.

## What is left

With no gateway renewing, nobody is given up. Then nobody could spend the budget either, and it comes back a lease term after
the first gateway does. A centre that keeps one gateway and all exchanges, but loses the other gateways, gives those up. To it
they are cut off, and they start new incarnations when the network returns.
