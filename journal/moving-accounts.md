# Adding a shard, and moving accounts while they trade

An account's shard was `id % shards`, fixed at the founding. A firm that outgrew its shards had to be founded again, and the busiest accounts could not have a shard of their own.
The aim was that a moved account waits under 100 ms and no other waits, that each fill counts once, and that a move goes on after a crash at any step. [The internals](../docs/internals/moves.md) say how it works.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Stop the accounts, recall all budgets, and copy | Resting orders hold budget that can't be recalled, and one slow gateway makes it take a lease term. |
| Exchanges send each fill to both shards during a move | Fills then need ids that both sets of books keep. |
| The first shard gets an account's fills for good, and passes them on | No change in the exchanges, but a dead gateway's list of orders would come from two shards that reclaim at different times. |
| Split a shard by copying its whole journal | Seats, commands and prices agree by construction, but nothing can move to a shard that exists, and the copy takes longer than 100 ms. |
| Take accounts out of a running leader, and put them into another | The only one that can cost other accounts nothing. But some thirty parts of a leader keep state by place, and all that a successor assumes about gateways that it has not heard is kept by seat, and not by account. |
| **Each shard begins a new term on the same node** | Those parts are built anew from the books, and the takeover's rules cover the accounts that have come. The price is that all other accounts of both shards go through a takeover too. |

The first design had shard 0 keep a table of buckets. None was needed: each shard knows its own moves, and a row's count of moves orders them. It also had the receiver follow the giver's journal beforehand.
A parcel of up to 4,096 accounts in one entry is simpler.

## What the model found necessary

`spec/moves.pml` has 4.5 million states: one account, two gateways, two fills, a fall, and a crash of either leader at any step. Each of these faults breaks it:

| Fault | Harm | In the code |
| --- | --- | --- |
| The giver's word reaches a gateway ahead of the notice. | The giver renews that gateway's lease for its other accounts, so no lease ever ends the old terms. | The notice is in the new term's invitation. |
| The receiver adopts a release that is not saved. | The giver's successor books fills that the receiver never has. | The parcel waits for the journal, like every message. |
| The giver drops fills that come after the release. | The exchange has not switched yet, so they are lost. | It passes them on up to the mark. |
| The receiver frees the allotment after one gateway's report. | The other may have borrowed it. | As after a takeover |

It has no reclaims, commands or credit limits. Each needed a rule that the design lacked:

- **A gateway that one shard has given up may still trade under the other's lease.** So the receiver first saves that it expects the accounts, and gives nobody up until it has the answer.
- **A split or a correction could be applied by both shards, or by neither.** So both must have the same commands, and the receiver takes none meanwhile.
- **The home of the credit limits could have statements with the account in neither.** At first no account was to move while limits were set. A sum that is zero only between moves was enough.
- **A look-up would have said that an order had never traded.** It now reads the giver's journal up to the release, and then the receiver's.

## What the runs found

The first 1,000 seeds with moves found one bug in the product: a blank stake of a vacant seat had no seat on the receiver. With a shard added, an archiver that still had the former file crashed on the new journal.
Only real processes showed that a restarted gateway waited for the new shard, whose ledgers restart last. The seeds now wait for each gateway too.

## At full size

The questions for a 32-core machine: what does a move cost the other accounts at 2M orders a second, and does a shard for the busiest accounts alone deny fewer orders?

**Neither has been answered.** No such machine was free. `experiments/moves_at_size/measure.py` does both runs.
[A calm takeover](warm-takeover.md#the-first-200-ms) suggests what to expect of each shard: a first grant after 35 ms, and about 7,000 orders refused as `recalled`.

One small run used real processes, on four cores of a crowded machine: `peak`, seed 9401, 6,000 accounts, 6 gateways and 60,000 orders a second. Three moves took 500 accounts each to an added shard, with no violation.
They took 226, 700 and 293 ms from the command to the last exchange's mark. 13,600 valid orders per million were denied in those 5 s, against 20,600 in the 2 s before and 4,700 after. An empty check was late for 47% of its orders, so that says little about cost.

## Planted bugs

Of twelve, 70 seeds caught six at first. A move takes a few ticks, so hardly a fill or a reclaim met its steps. Two moves in five now lose one kind of message for up to 400 ms, and a drill takes all of an account's room while it moves. Ten are now caught.
The other two are a brief report that leaves out an account that has moved, and a home of the credit limits that takes statements from both sides of a move.

## Found after that

- With a step lost, a gateway could start, and have a fill, before an exchange had followed an earlier move. Look-ups took that move for over, and missed the fill (seed 700000074).
- A deposed leader woke, and adopted a parcel that named a gateway which only its successor knew. It could not have saved that, but it crashed (seed 2700000436).
- A tester's `kill account`, with a cluster file from before the account's shard was added, stopped nothing. A tool now learns of a shard from any row that names it.

By reading only: the archive may overstate a cancel's quantity if a gateway dies during a move. No run has shown it.
