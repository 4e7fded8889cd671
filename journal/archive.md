# Keeping storage bounded

At the peak a keeper writes about 56 MB/s, so a terabyte lasts five hours. `archive --delete` wrote CSV at
a fifth of that rate, only on a closed day, and not at all once the disks were full. Shards' journals were
never trimmed. Look-ups read them from the start, and could not see what had been archived.

## Where the archive goes

| Option | Why not |
| --- | --- |
| Run the CSV archive in a loop | Too slow, and a ledger can't replay CSV. |
| Keepers move full segments to a second disk | Three copies for ever, no index, and the work lands on the thread that every acknowledgement waits for. |
| A tool writes files, and readers open them | Every gateway and ledger would need a shared file system. |
| A node that reads as any reader does, and answers readers in turn | Chosen. |

All readers share one cursor. Teaching that to ask an archiver for dropped entries covered sealers, replicas,
exports, the operators' history, look-ups and the audit at once. It also makes a mistake about checkpoints
cost time and not data. The archiver is a state machine, so the simulator runs it.

Entries stay on the keepers for five minutes after they are archived, even on a full disk. Until a backup or a
second archiver has a pack, trimming turns three copies into one, and only an operator may hurry that.

## The index

An index with a row for each order would be half as large as the records. Order ids and tokens ascend, so
a block of 256 KiB notes ranges of them instead. One range would not do: a single old order that fills late
would make a block match everything since. A block keeps the eight ranges with the widest gaps between them.

One account's orders, all filled, on a shared 32-core AMD EPYC virtual machine at a load average near 70:

| Fills | `explain`, with the program's start (20 to 27 ms), medians for three orders |
| --- | --- |
| 500,000 | 71 to 80 ms |
| 5,000,000 | 64 to 74 ms |

Settling an order in doubt took 0.05 s, which is one interval of the asking, after both 1 and 10 million fills.

## Speed

`experiment_archive_rate` packs made-up entries on one core of the same machine.

| | Million orders a second | MB/s |
| --- | --- | --- |
| First version | 2.4 | 59 |
| Nearby values share a mark before sorting, and numbers are read without a branch for each byte | 7.1 | 176 |

The two were not measured apart. Sorting was about a third of the first version's profile. Packs came to 78% of
what a keeper stores, as these fields are random.

## Particulars of fills and cancels

Putting the account, symbol, id and time in each report would cost the gateway's agent a look-up, and double the
record. Instead an entry's header has the time, in seven bytes that were padding, and an export joins each
token to its approval through the index.

## Showing that it is bounded

Forty light days write 4 MiB to a keeper, which never leaves its first 64 MiB segments. A test with those sizes sees only growth, or
passes with no trimming at all. So `testing.small_files` shrinks segments to 256 KiB and saves a checkpoint every 2 s. A keeper's
folder then went from 68,372 KiB to 66,837, of which 65,536 are its reserve; with the usual sizes, from 67,676 to 71,816.

In one run of 160 days it stayed between 66,300 and 69,100. A ledger's memory went from 6.5 MiB on day 20 to 8.7, and its checkpoints from 518 KiB
to 728. They keep the last 1,024 commands, which that run had not reached; nothing else was traced.

## What archiving costs

`bench peak --rate 200000 --gateways 6 --tick-rate 50000 --waiting sleep --seed N`, with and without `--archive`, in turn for seeds 1 to 3.
The 32-core machine had a load average of 130 to 220, so the misses are its own and prove nothing either way.

| | Without | With |
| --- | --- | --- |
| Archiver's CPU seconds, with serving the audit | | 1.6, 1.4, 1.4 |
| Keepers' | 17.6, 19.2, 23.3 | 16.8, 23.0, 14.5 |
| Ledgers' | 39.5, 40.1, 45.2 | 40.2, 44.7, 34.0 |
| Gateways' | 26.5, 33.7, 32.3 | 28.1, 37.8, 32.7 |
| Denied with room, per million | 83,171, 51,489, 20,232 | 92,599, 13,064, 36,282 |
| Late, per million | 808,297, 763,866, 727,579 | 809,353, 632,363, 728,902 |

## What we missed at first

- Shards share a keeper's segments, and an idle shard never reached the size at which it takes a checkpoint.
  After 5 million fills a keeper still held 576 MiB. A checkpoint now goes to disk at least once a minute, and
  the keeper is back at 256 MiB, two segments of each log, within that time.
- An ended incarnation's last entry would hold a whole segment for ever, so a sealed journal is dropped wholly.
- A segment was removed only after the next write, which a full disk never finishes. It is now emptied first.

## The names of packs

They were numbered on from the highest in the folder. With all of them moved away the count began again, and putting them back overwrote 7 later
packs, which held 40,000 of 80,000 fills. A counter in a file of its own would be lost with the disk, and a backup that skips known names would then
miss packs. So a pack is named by the microsecond of its writing, or the highest name plus one if the clock is behind that.
