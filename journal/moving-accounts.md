# Adding a shard, and moving accounts while they trade

**This is a design. Only its model is built:** `spec/moves.pml`.

An account's shard is `id % shards`, and that is fixed at the founding. A firm that outgrows its shards must be founded again, and the busiest accounts can't have a shard of their own.
The aim is that a moved account waits under 100 ms and no other waits, that each fill counts once, and that a move goes on after a crash at any step.

## The table

Shard 0 journals a numbered table of 1,024 buckets, and of single accounts that have left theirs. With no table, today's rule holds, so a release's data needs no change.
An account also has a place in its shard, now `id / shards`. A receiver gives each arrival its next free place, and a giver leaves a hole. The lender and the cards go by place, so they need that map too.

The table only says where to ask. **The two shards' journals say who owns an account,** so a node with an old table is told so, and is never wrong.

## A move

| Step | Saved by | What holds afterwards |
| --- | --- | --- |
| 1. The intent | Shard 0 | The receiver copies the buckets from a standby's checkpoint, and follows the giver's journal for them. It values them meanwhile. |
| 2. The release | The giver, once the receiver is a few entries behind | The giver has closed their tills first. It grants, lends and looks no more there, and takes no report of them. Each session's next update has the notice, and no later word counts without that update. |
| 3. The adoption | The receiver, with their books as of the saved release | It is their successor. Running totals carry over, so gateways keep their budgets. Allotments and ceilings are inherited until every gateway has reported or is reclaimed. |
| 4. The switch | Each exchange, with a mark in both drop copies | Until its mark, the giver journals their fills without booking them. The receiver takes those from that journal, by position. |
| 5. The drop | The giver, once the receiver has saved all that it passed on | Shard 0 then saves the new table. |

A gateway stops the accounts at the notice, and sends the receiver a brief first report of them. So they wait for a save, a fetch, a save and one round trip with a first update.
[A successor takes 34 to 38 ms](warm-takeover.md#the-first-200-ms) from its election to its first grant in a calm market, for a whole shard. A move of a few buckets has less to read, so 100 ms looks within reach. That is an estimate.

Before step 2 is saved a crash just loses the copy. After it the move can only go forward, and either shard's successor finds its step in its journal.
A new shard is an empty journal and an entry in the table. It gets its accounts by moves, a few buckets at a time.

## What the model found necessary

It has 4.5 million states: one account, two gateways, two fills, a fall, and a crash of either leader at any step. Each of these faults breaks it:

| Fault | Harm |
| --- | --- |
| The giver's word reaches a gateway ahead of the notice. | The giver renews that gateway's lease for its other accounts, so no lease ever ends the old terms. This is where a move differs from a takeover. |
| The receiver adopts a release that is not saved. | The giver's successor books fills that the receiver never has. |
| The giver drops fills that come after the release. | The exchange has not switched yet, so they are lost. |
| The receiver frees the allotment after one gateway's report. | The other may have borrowed it. |

## Options

| Option | Verdict |
| --- | --- |
| Stop the accounts, recall all budgets, and copy | Simple, but resting orders hold budget that can't be recalled, and one slow gateway makes it take a lease term. |
| Exchanges send each fill to both shards during a move | Fills then need ids that both sets of books keep. Positions in one stream need nothing new. |
| Split a shard in two by copying its whole journal | No forwarding, but it moves half of a shard at once, and can't single out busy accounts. |

## Not modelled, and open

- No move begins during a reclaim. A gateway that dies during one must be reclaimed by both shards, so step 5 waits for that.
- Rights to close, covers and credit use move with the books, but their holders' state is not journalled. A takeover has the same gap, and the same code should serve.
- The receiver takes the wider of the two shards' doubts about each price.
- Look-ups and the archive must read an account's past from every shard that has had it.
