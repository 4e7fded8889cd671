# One order for commands on every shard

## The problem

Shards have separate journals, and nothing commits to several at once. Yet two imports applied in
different orders would give one id two meanings, and a kill racing its undo would leave some shards
stopped and others trading. The tool that sends a command can also die half way.

## Options

| Option | Why not |
| --- | --- |
| Send to all shards at once | The fastest, with both faults above. |
| Order commands in etcd | Trading goes on without etcd, so the kill switch must too. |
| Two-phase commit | A dead tool leaves shards prepared, and someone must still decide. |
| Shard 0 decides, and its list is copied in order | Chosen. |

Only the last was built. It needs nothing new in the ledger: commands already take effect once by
id, so anyone who sends command k only after k-1 is saved on that shard keeps the order, whoever
else is copying. The console copies every 2 s, which finishes the work of a tool that died.

## What it costs

Shards are asked one after another. With 12,000 accounts, 3 shards, 8 gateways and 200,000 orders a
second, on a 32-core AMD EPYC virtual machine with a load average above 30 from other work:

| Until in force everywhere | Runs | Least | Median | Most |
| --- | --- | --- | --- | --- |
| `kill firm`, on every shard | 15 | 9.6 ms | 15.0 ms | 30.7 ms |
| `cap`, on one shard | 5 | 4.8 ms | 5.9 ms | 16.7 ms |

These leave out the tool's start, which reads the reference files. Both are small beside the lease
term that one cut-off gateway adds.

## What the first version got wrong

- **Shard 0 became a single point of failure for the kill switch.** With more than three ledger
  nodes, it can be down while the others trade. Sending the kill straight to them is unsafe: an
  older undo that they lack would be copied later and win, and the kill would then be ignored as a
  repeat. So they get a stopgap under another id, and the real kill follows in order.
- **An import was two commands**, so a dying tool could add the instruments without the accounts.
  They now share one journal entry on shard 0.
- **Cancels stopped one lease term after a kill.** An exchange that was out of reach for that second
  would have kept the orders. They now repeat every 2 s for as long as the kill stands.

## How much history a shard keeps

Every command stayed whole in the books, and each tool began by fetching them all. After 18 imports of
3.8 MB that view passed the 64 MiB limit of a message, and `kill firm` stopped one shard of three.

| Option | Why not |
| --- | --- |
| Send the history in pages | Checkpoints still grow, and a kill still waits for every page. |
| Keep a command until every shard has it | A shard that is down makes it grow, and someone must say when. |
| Keep a fixed number of heads, and read the rest from the journal | Chosen. |

A head is a command without what it imports. A shard keeps 1,024 of those that go to every shard and
1,024 of the others, apart, so that a morning's deposits don't push out what is being copied. An import
is copied from shard 0's journal. That can be slow, so a shard that lacks one gets a stopgap before a kill
waits for it. After the same 18 imports, the kill was in force everywhere in 18 ms.

It remembers 65,536 ids. A request says up to which command its id is known to be unused, and is refused
if the shard has forgotten later ones. For an id that the user gave, the tool finds that out from the
journal. Only a kill skips this, since taking an ancient one again errs on the safe side.

Reclaimed incarnations are forgotten likewise. One that wakes up later still learns that it is dead,
because its reports say that it has had a seat.
