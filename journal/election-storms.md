# Leaders that are unseated before they have served

## The problem

Under the thread sanitizer, with 12,000 accounts and other work on the machine, a kill from the console never came into
force. Timing every turn of the nodes showed 92 changes of leader in 90 s.

A new leader reviews every account in its first turn, which there took 400 to 1,400 ms, and sends no heartbeat
meanwhile. So it was unseated after 200 ms, and so was its successor. Rebuilding its books then silenced whatever other
shard the node led. Nothing ended this, and a firm ten times as large would meet it without any sanitizer.

The first guess was the console's polling. That only started it: a pass over a shard took 30 to 60 ms, and a ledger
that was late found a copy of the question for each 100 ms, and answered every one.

## Options

| Option | Result |
| --- | --- |
| A longer `leader_timeout` | Slows every failover, and only moves the size at which it happens. |
| Taking office in slices | Not tried. No gateway can be vouched for until every account is reviewed, and restoring a checkpoint is one turn as well. |
| Heartbeats from another thread | Not tried. A leader whose loop hangs would keep its place. |
| Patience that doubles while terms are short | Chosen. It holds for any cause of slowness, and one or two failovers in a row take no longer than before. |

With it, and one pass for all copies of a question, the same test passed with the whole cluster and the browser on three or four
busy cores, after 13 to 27 terms. On two it still fails. In the simulator, leaders that need 700 ms settle within four terms.

A term was at first judged by its length alone. Two seconds slowed real failovers that came in a row, and with one second the storm
returned on a machine with five times more work than cores, where terms lasted 2 to 6 s. But those saved 1 to 16 entries, and a
leader that serves saves hundreds. So a term also counts if it saved under 20, and its length is then the least that the next is given.

A standby has since learnt to value the accounts in slices before it takes office; see [failover](failover.md#after-counting-by-scenario).

## Found on the way

- A tool gave each step of copying a kill to the other shards 250 ms, and ignored later answers. With syncs of 400 ms the
  kill stayed on shard 0 for good. The wait now follows what the shard needs.
- The page stopped following a command after 5 s, with its button disabled.
