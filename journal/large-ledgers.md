# What a ledger does when its inputs are large

A leader has one thread, and is deposed after 200 ms of silence. Three inputs within the stated limits
broke that or another promise. The figures are from a 32-core virtual machine with a load average of 50
to 100 from other work, so they show only the order of magnitude.

## 600,000 instruments

With no load and no fault, leaders never settled. Each restore copied the whole reference data, and each
new leader priced every option.

| Change | Elections for 3 shards, during `up` and in the next 15 s |
| --- | --- |
| Copies of the reference data share their lists | 86 and 103 |
| Also, an instrument is quoted when it is first needed | 3 and 0 |

The copies were the first guess, and removing them was not enough. It stays, because imports copied the
lists too, in every ledger, gateway and tool.

## An account with very many positions

An import with 250,000 positions gave a run's record that no journal entry could hold. The import was saved
by then, so every replica stopped, and again at each restart. Now an outcome is cut to fit, and a worker's is
checked against its snapshot.

Refusing more than 10,000 positions was tried as well, and was wrong: the leader does the opening run itself,
and importing 10,000 options took 450 ms and cost two elections (3,000 took 130 ms and none). So above 2,000
positions a worker does the first run.

## Eight million open orders on a dead gateway

Its budget came back after 3.7 s. The exchanges list each resting order, and the ledger had to save all of
those 505 MB before it knew what was spent.

| Option | Why not |
| --- | --- |
| Send only sums | Inquiries read each order's fate from that list. |
| Take the gateway's last report | It may have approved more since. |
| Send sums first, and the list after them | Chosen: 1.4 s, of which the lease is 1.05 s. |

Sums are asked for by a message of their own. An adapter may ignore it, and a killed exchange that replays
its stored inputs numbers its drop copies as it did before.

That still took 1.9 to 4.4 s as `headroom account` saw it. The exchange built all three shards' lists, 250 MB of fresh
memory, before it sent any sums, and fills then queued behind them. It now adds to a list only while the shard has
fewer than 8,192 events to confirm. And the command printed figures that it had read before it waited 400 ms for the dead gateway.
With the first change it saw 1.9 s, and with both 1.46, 1.51, 1.51, 1.95 and 2.15 s, at load averages of 70 to 130. The command
answers only every half second. Running sums would spare each shard's pass over the orders, but cost every order a cache miss.

The simulated exchange also stopped to write a checkpoint while the orders piled up, for long enough that the
gateway took it for unreachable. It now waits until a checkpoint would make its file smaller.
