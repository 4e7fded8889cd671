# The journal

One file for each key decision, with the options that were tried and their numbers. [bugs/](bugs/) has one for each bug.

## Budgets

- [Fragmentation: sixty budgets against one checker](fragmentation.md)
- [Gateways pull their budget](pulling-budget.md)
- [Lending by scenario](lending-by-scenario.md)
- [Recycling budget without the journal](recycling-budget.md)
- [Placing budget when no loan comes in time](placing-budget-far-away.md)
- [Why an order's budget is elsewhere](why-budget-is-elsewhere.md)
- [Fewer orders that wait for a loan](fewer-waits-for-loans.md)
- [A home gateway for each account](home-gateway.md)
- [Asking within the deadline](lending.md)
- [Counting by scenario](counting-by-scenario.md)
- [Selling under a model that adds up its underlyings](cover.md)
- [A clearer's arrays decide every order](clearers-arrays.md)
- [Position limits](position-limits.md)
- [Charging a fill whose order has ended](late-fills.md)
- [What a fill may lose before it is booked](fills-on-their-way.md)
- [Amounts too large to count](large-amounts.md)

## Prices

- [Trading through a price shock](repricing-storms.md)
- [Bounding the limit after a price move](shock-bounds-grid.md)
- [Prices in money](prices-in-money.md)
- [Interest in an option's value](interest-in-options.md)
- [One bound for being blind](one-bound-for-blindness.md)
- [A check of bounded work, and an uplift for open orders](bounded-check.md)
- [A bound on unseen orders that netting can't shrink](unseen-orders.md)
- [Trading while the ledgers are far](swing.md)
- [Bearing a move while the word or the agent is late](bearing-the-move.md)
- [Few messages for accounts that send few orders](quiet-accounts.md)
- [Two words on prices](two-words.md)
- [A word on prices that waits for no other work](prompt-words.md)
- [Telling a quiet feed from a dead one](price-freshness.md)
- [Can the 5 ms bound hold under overload?](late-prices.md)
- [Where there can still be too much room](room-that-stays-open.md)
- [Prices for 60 machines](price-traffic.md)
- [Pacing every link](paced-links.md)
- [Where the time goes on separate machines](where-the-time-goes-on-separate-machines.md)
- [The upkeep of prices, done once](prices-once.md)
- [A volatility is a price, and a sudden gain must last](volatilities-and-bad-prints.md)
- [One rule for a price in doubt](one-rule-for-doubt.md)
- [Orders at a small print](lone-leaps.md)
- [Which account gets the next risk core](run-scheduling.md)

## Records and failures

- [Answer against acknowledgement](answer-and-acknowledgement.md)
- [Our own journal, with etcd only as a directory](own-journal-and-etcd.md)
- [An etcd member never starts from its disk](etcd-members.md)
- [A failover in the middle of a shock](failover.md)
- [A takeover whose time does not grow with gateways times accounts](warm-takeover.md)
- [Leaders that fell behind and stayed there](bounded-turns.md)
- [A leader with a slow link](slow-leaders.md)
- [Two live feeds](two-feeds.md)
- [Leaders that are unseated before they have served](election-storms.md)
- [Dead gateways, or a deaf centre?](dead-or-cut-off.md)
- [A gateway that dies while an exchange is away](absent-exchanges.md)
- [Who stops an order that has grown stale](stale-orders.md)
- [Settling an order in doubt](orders-in-doubt.md)
- [Noticing that two keepers have lost data](losing-two-keepers.md)
- [Six seconds without a fill, and nothing down](slow-disks.md)
- [Sites, five copies, and a keeper that waits](absent-keepers.md)
- [Keeping storage bounded](archive.md)
- [An archive that need not grow for ever](archive-retention.md)
- [A stream whose reader keeps the cursor](stream.md)
- [Labels, causes and 256ths](trail.md)
- [Changing a shard's stored formats](stored-formats.md)

## Ways in and out

- [Kinds of order, at no cost to plain ones](order-kinds.md)
- [A spread is a few ordinary orders](spreads.md)
- [Sharing a gateway among clients](sharing-a-gateway.md)
- [QuickFIX or our own FIX layer](fix-engine.md)
- [FIX sessions on the keepers](fix-sessions-on-the-keepers.md)
- [A FIX session at speed, all day](fix-all-day.md)
- [A compiled extension for Python](python-extension.md)
- [An adapter to a real venue](venue-adapter.md)
- [An adapter's books on the keepers](adapter-on-the-keepers.md)
- [No save on an order's way to its venue](no-save-on-the-way.md)
- [Counting the requests that a venue has had](counting-lost-requests.md)
- [The venue belongs to the order](venue-of-an-order.md)
- [A tick for each contract](ticks.md)
- [A router's tags, and a venue's](venue-tags.md)
- [A report is booked or held](venue-reports.md)
- [Proving a drop copy complete](proving-the-drop-copy.md)
- [Trades that come after a load, a split or an account's replacement](late-trades.md)
- [A firm's own model and feed](a-firms-own-parts.md)
- [The transport between nodes](transport.md)
- [Shared memory between nodes on one machine](shared-memory-pipes.md)
- [Encryption](encryption.md)
- [A key for each node](node-keys.md)
- [Changes one node at a time](rolling-changes.md)
- [Processes compare terms when they meet, and tools follow nodes that move](meeting-and-finding.md)
- [A shadow cluster](shadow.md)

## The desk and the night

- [One order for commands on every shard](command-order.md)
- [One command on many machines](one-command-on-many-machines.md)
- [What the risk desk is shown, and who may raise a limit](risk-desk-figures.md)
- [Each client's own terms](client-terms.md)
- [Cash at hand: buying power with no round trip](cash-at-hand.md)
- [Traders, logins and short sales](traders-and-short-sales.md)
- [What-if, and the largest order that fits](what-if.md)
- [Alerts that name the account](named-alerts.md)
- [Slow clients and the kill switch](slow-http-clients.md)
- [Files that were misread in silence](misread-files.md)
- [Changing contracts and books while the cluster runs](changing-reference-data.md)
- [A correction stops only its accounts](corrections.md)
- [False money at night](false-money-at-night.md)
- [A name changes only on somebody's word](new-names.md)
- [Options that settle at the next morning's prices](morning-settlement.md)
- [No rule can see a small split that nobody enters](splits-that-look-like-moves.md)

## Speed

- [Where the time goes](where-the-time-goes.md)
- [The baseline](baseline.md)
- [Following the bottleneck](bottlenecks.md)
- [The gateway's two threads](gateway-hot-path.md)
- [Cold turns, and what made a shard's word late](cold-turns.md)
- [What a turn costs whatever the orders](a-turns-fixed-cost.md)
- [A gateway's cost, late answers, and one thread or two](gateway-cost.md)
- [What an order costs the agent](cost-of-an-order.md)
- [Giving the agents slack](agent-slack.md)
- [What an agent waits for in memory](an-agents-misses.md)
- [What a leader's time goes on](leader-cost.md)
- [A beat for the leader, and what goes first](leader-turns.md)
- [One node with a thread for each shard](many-shard-node.md)
- [Adding a shard, and moving accounts](moving-accounts.md)
- [What a ledger does when its inputs are large](large-ledgers.md)
- [A million accounts and two million instruments](large-firm.md)
- [Where a keeper's time goes](keeper-latency.md)
- [Sixty check threads on 32 cores](sharing-cores.md)
- [Keeping the simulated exchange out of the measurements](exchange-tables.md)
- [Separate machines: the size holds, and the links gave way first](separate-machines.md)
- [What the fixes for correctness cost in speed](cost-of-the-fixes.md)
- [Making the ledgers' cost follow activity](ledger-cost.md)
- [Only holders are stored, told and waited for](holders.md)
- [Figures of release 4b40c14](first-release-figures.md)
- [Figures of the release a579be9](second-release-figures.md)
- [Figures of release 0.4.0](fourth-release-figures.md)
- [Figures of release 0.5.0](fifth-release-figures.md)

## Checking

- [The last checks of release 0.5.0](last-checks.md)
- [Faults that were seen once, and not again](unexplained-runs.md)
- [An audit that neither flatters nor cries wolf](audit.md)
- [Do the loosened checks hide faults?](review-of-loosened-checks.md)
- [The audit counts by scenario](audit-by-scenario.md)
- [The audit allows 50 ms of blindness](audit-blind-50ms.md)
- [A seeded simulator, and what it found](simulator.md)
- [Checks that can fail](seeds-that-judge-more.md)
- [Limits above the account](credit-limits.md)
- [A seeded venue for the adapter's books](seeded-venue.md)
- [A bench through sockets](bench-through-sockets.md)
- [Days shaped like real ones](market-days.md)
- [What to build and check on two cores](small-machines.md)
- [Compiling and linting in batches](batched-build.md)
