# The venue belongs to the order

An instrument used to decide its exchange. A broker with several connections needs to choose for each order, keep one position, and add a connection without founding a new cluster. [The manual](../docs/routing.md) has the result.

## Venues are named by a command

Much of the ledger waits for "the instrument's exchange": to reclaim a dead gateway's rights, to prove a position, to answer a look-up. With a choice, it must wait for every exchange that the order might have gone to. Waiting for all exchanges always would make a lost futures venue hold up stocks.

So the choice is among the exchanges that an operator has named, and only for instruments whose own exchange is one of them. `exchanges_for()` gives that set. The name is a journalled command, so every replica and reader knows from which entry on the set is larger. A list in the cluster file could differ between nodes. A cluster that names no venue behaves as before.

Budgets were already counted by account, and fills by account and exchange. So one limit across venues needed no new rule.

## Reduce-only

One exchange is told how many lots may rest, and cuts the rest. Two that are told the same keep twice that. The books know only each gateway's rights, not where the orders are. So the leader asks the venues for the account's reduce-only orders, keeps the oldest that fit, and tells each venue its share.

That leaves a race: a venue can't cut an order at the very fill of another venue. Closing it would need a round trip before each fill, which no real venue offers. It is a known issue.

## Adding an exchange

An instrument with no `exchange_node` is placed by its id, modulo the founding count, so nothing moves. The books gain a cursor at the `add_venue` command, and until then no shard waits for the new node.

A reader must know how many closed logins make a reclaim. The leader notes the count in each `login_closed`, and the first one counts: the gateway's lease had ended by then, so it has no order at a later venue.

A gateway sends its mass cancels to the new node before it is added, so that none can miss an order there. If that gateway is reclaimed first, no recovery closes its login. So a leader asks each added exchange for its open logins every 2 s, and closes those that it has reclaimed. That close has no answer in the drop copy, as readers count those answers.

Gateways size their tables at their start, so each restarts once. Growing them in place would have put a lock or an indirection on the check.

## Tests

Seeds from 4,000,000,000 on scatter every order of every drill over two or three venues, and half of them add the last venue during the faults. Each ends by killing a venue, or by shrinking a position under reduce-only orders. Those from 6,000,000,000 on scatter orders over adapters.
