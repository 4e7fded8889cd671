# Changing contracts and books while the cluster runs

## The problem

Release 4b40c14 was right only on the day of its founding. A one-day option still traded on day 4. After a 2-for-1 split a
long account fell into a false deficit, and a short one had 122,110 approved on 60,000 of equity. Puts sold at the price of
60% volatility showed a limit of +1,265 where the truth was -30,144. A new day meant a new cluster, which forgot its kills.

Contracts were taken to be constant in five places: the check's lock-free tables and its quotes, the holds of open orders, the
ledger's lines and rooms, runs in flight, and each shard's copy of the reference data.

## The choice

Every change is one `Revision` in one command, which shard 0 orders and the others copy. The tool works out all that depends
on a file or a price, and states the edition that it started from. So a shard checks only what all shards share, and can't
refuse what shard 0 took. Books change by differences, which commute with fills and deposits.

| What could be stale | What is done |
| --- | --- |
| A run | The books note the account's first valid run. Earlier results are dropped, the account is stopped until a valid one completes, and no deficit is judged meanwhile. |
| Open orders | The gateway takes them out under the old contracts and marks them under the new. The report that confirms the edition carries any debt. |
| A silent gateway's orders | Nobody knows their instruments, so the whole shard is stopped until each gateway has confirmed or is reclaimed. That end is journalled, or every failover would stop the shard again. |
| Fills on their way | They count at their tokens' old charges, so that stop also lasts until those reported by then are booked. |
| The check's tables | The six fields that may change are read with relaxed atomics, and cached quotes carry their edition. Leases are off while the agent writes. An order in a stock or future that its budget covers reads nothing more than before. |
| Another shard | A gateway takes the newest edition, and uses no lease from a shard with an older one. |
| The feed, after a split | The stock and its holders wait until the price crosses the geometric mean of the old and the new. |

With 12,000 accounts, 22,000 instruments, 227,568 positions and two idle gateways, on a busy 32-core machine, a new day that
expired 8,000 options was in force after 471 ms, and a load that changed about 800 prices after 127 ms. No shard lost its leader.

## Giving places back

A day expires 8,000 options in that firm, and `additions_max` is 4,096. Every table of the check goes by the id, clients keep ids, and
so do records that are read years later.

| Option | Verdict |
| --- | --- |
| Give the id itself to the next instrument | A client that kept it would trade something else, and a late fill be booked as that. |
| New ids for ever, and a map from id to place | A hash and a cache miss more in every check. |
| New ids for ever, and tables that grow | Memory grows with the cluster's age, and so does every gateway's first update. |
| A generation in the id's high bits | Chosen. It fits in the half line that the check reads anyway. |

An option's place goes only to an option, so a stock's successor inherits its slot in the tables of prices. Relays know no reference
data, and simply keep the latest generation that they have seen. Nodes forget an instrument that has left: its symbol is in the
revision that removed it, which the archive indexes. Taking a place needs no new edition, so an import still stops nobody.

### Accounts' places

A firm that opens and closes 20 accounts a day used up the default 4,096 places in ten months. These were judged by reading the code.

| Option | Verdict |
| --- | --- |
| New ids for ever, and tables that grow at a restart | Every pass over the accounts grows with the cluster's age, and all nodes must agree on the size. |
| Give the id itself away, after a night | A client that kept it trades for the next holder, and an old record can be named only by comparing clocks. |
| A generation in the id everywhere, as for instruments | An account's id picks its shard and indexes tables in every role, so all of them would change. |
| A generation only where an id outlasts its account | Chosen. Clients, commands and gateways' records have it; the check compares one byte in the line that it writes anyway. |

A place is taken only when no unused one is left, in one revision. So there is no vacant state for views to hide, and `reopen-account` works as
before in a firm that never runs short. The price is that such an import makes an edition, which stops all accounts for a round trip. That stop
is also what makes sure that each gateway knows the new generation before it can approve for it. An adapter confirms no edition, so each order
carries its generation's low bits, and one that the adapter doesn't know yet is rejected rather than sent under the old name.

At first a fill named only the place, so in the 100 ms before an adapter's next poll a late bust went to the successor. Waiting for every adapter's
confirmation would let one that is down block imports, and would miss the opposite race, in which an adapter hears before the account's shard and the
successor's fill is wiped with the old book. So each fill carries the generation that its adapter knows. An older one is booked for nobody, and a newer one is held.

## Ids and the order of rows

An id picks an underlying's scenarios, so the same files in another order gave other limits. New rows are now sorted by name. A hash of
the name would also survive a founding with more names, but tables need small ids. Stored records rest on the old order, so `founding.toml`
says which a cluster has, and nodes that disagree refuse each other. Generated firms are funded for their ids, and state them in a column.

## Mistakes on the way

- The first version left fills on their way at their old charges. A stalled drop copy then let a full account trade.
- A stock that the feed had never quoted kept its price from before the split.
- Options that expired on the night of a split were settled at the feed's old price against their new strikes.

## Options not taken

These were judged by reading the code. None was built or measured.

- **A new incarnation for each change.** The ledger would adopt all open orders, with no new code in the gateway. But every
  client's connection would go stale at each change of a volatility.
- **A new id for each changed contract.** Nothing would ever be overwritten, but clients hold ids, and places would run out in days.
- **A pointer to an immutable contract.** Old ones can be freed only once the check thread, which is the caller's, says so.
- **Bounding the change in place of a stop.** A room could subtract each holding's old value by cell from its new, as it does
  for prices. That needs the run's terms in each holding. It is the next step if volatilities are to come from the feed: with
  stops, a change that touches every account costs a run for each.
- **Splitting open orders.** The moment of a split at each exchange can't be ordered against the drop copies, and splits take
  effect between sessions anyway. So a split needs a closed day with nothing open.
- **The date from a clock.** Replicas would disagree, and a wrong clock would exercise options for good.
