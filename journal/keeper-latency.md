# Where a keeper's time goes

Grants wait for a shard's entry to be saved, on the same keepers that take 60 MB/s from gateways. We
expected the disk to be what they fight over. It was mostly the keeper's thread. All figures are
from one virtual disk (ext4) and a 32-core AMD EPYC virtual machine that was busy with other work.

## How to sync

`experiment_disk_sync` times a write and an `fdatasync`. Medians of 1,000, in microseconds:

| File | Buffered, 4 KiB | Direct, 4 KiB | Buffered, 64 KiB | Direct, 64 KiB |
| --- | --- | --- | --- | --- |
| Growing | 523 | 417 | 674 | 444 |
| `fallocate` | 409 | 307 | 526 | 440 |
| Zeros written first | 265 | 258 | 370 | 380 |

Keepers write directly into files made with `fallocate`. Zeros would save another 50 to 60 us, but
double the bytes written, and bandwidth runs out first: three keepers on one disk already write
240 MB/s. A slow disk does get them; see [slow-disks.md](slow-disks.md).

## A log of its own for the ledger: no gain by itself

With 60 writers and small shard entries, the shard's median was 2.11 and 2.20 ms with its own log,
and 2.46 and 2.06 ms with `home_log` changed to put everything in one. That is no difference. And
with 120 writers it rose to 4.56 ms, though fewer bytes were written. A profile of an overloaded
keeper put our own functions under 2% each; the largest item, at 20%, was the kernel unlocking, as
it does when it wakes a writer. After each sync the keeper sent all its acknowledgements in one go,
and the ledger's append waited behind them.

It now sends eight in each turn, and the ledger's at once. In five pairs of runs with 60 writers:

| Median, ms | All at once | Eight in a turn |
| --- | --- | --- |
| Shard | 7.74, 4.02, 2.70, 16.7, 2.08 | 2.18, 2.84, 2.36, 2.79, 1.52 |
| Gateways | 8.37, 4.31, 2.79, 17.0, 2.19 | 3.86, 5.90, 4.24, 4.96, 2.26 |

The runs are noisy, but the shard gained in each, at some cost to the gateways. We kept the second
log, which lets a keeper refuse gateways when its disk falls behind and still take the ledger's entries.

## A resend that fed itself

A keeper answers every append after a lost one with "gap". Writers at first went back on such an
answer at most once in 20 ms. That looks safe until a keeper is more than 20 ms behind: stale answers
then make each writer resend its whole tail fifty times a second. An answer now names the pass in
which the gap was seen, and only the current pass counts.

We found this while looking into why 240 writers bury three keepers, but it was not the whole cause.
They still do on this machine, where the keepers' threads compete for cores with the 240 that load
them. A cluster of that size needs more keepers.

## A backlog that fed itself

Some runs of `peak` denied up to 80,000 per million in their first second, and a keeper wrote nothing for hundreds
of milliseconds while its disk was idle. A direct write needs an aligned copy, and the buffer for that grew
to the size of the write. On a virtual machine, the first touch of a page that the host has not backed took 12 to
17 us or more, which is slower than the disk. So one late write made the next larger, and that one slower still.

The keeper now stages 256 KiB at a time, and takes 32 MiB of heap at its start. The first second then denied at most
23,000, and `saved_us` p99 went from between 200 and 750 ms to between 45 and 104, on the same noisy host. The
price is that a 4 MiB write in the urgent lane takes 2.0 ms in place of 1.65.

A minute at 4M orders/s used to stall saving for over a second. On 12 gateways and a quiet host its slowest save now
took 65 ms, and we took the stall for cured. That was wrong, or at least early: on 60 gateways, while the host stole
26 core-seconds, saving again fell 1.2 s behind, and 2.5M of 240M orders met a lapsed lease. The audit was clean. Only
16 risk runs completed, so we blamed a full machine. That was wrong too.

## Cold memory again

Another such minute had 166,063 late fills, the slowest after 3.7 s. Printed second by second, the whole stall lay in the
first four seconds, with eight cores idle. A profile put 80 to 88% of the keepers' threads in page faults, on the first two
segments that they hold in memory. Short runs hid it, at 25%. We think that they reuse pages which the host has backed
already, while a long run's schedule uses those up.

Being slow was half of the harm. In one turn a keeper read up to 512 KiB from each of 60 gateways, so the shards' heartbeats
went unanswered, all leaders stepped down, and every lease lapsed. We built a cure for each half. Orders refused in the first
6 s of `peak --rate 4000000 --seconds 60`, in thousands, alternately:

| | Seed 8510 | 8511 | 8512 | Leaders that stepped down for want of saving |
| --- | --- | --- | --- | --- |
| Before | 633 | 11,619 | 10,236 | 6 |
| Gateways are rationed once a turn is full | 213 | 3,274 | 165 | 0 |
| Segment memory is warmed by another thread | 478 | 58 | 36 | 0 |
| Both | 41 | 50 | 29 | 0 |
| Both, and the changes below (run afterwards) | 31 | 44 | 31 | 0 |

We keep both. Warming removes this cause, and rationing limits the harm of any other. Warming in the foreground would be
simpler, but at these prices it would keep a restarted keeper away for two seconds.

Leaders were still unseated now and then, always about 2.5 s in. That was the audit's history: its file doubled, by up to 16 MiB,
on the leader's own thread. It now grows by 512 KiB. With that, and a fourth segment warmed, six runs had no change of leader.
The whole minute on the first seed then had no violation, and missed 28,924 per million in place of 96,707. At 2M orders/s, four
alternated pairs were level (medians of 25,474 before, 24,963 after), but one of the old runs had a like stall, with 15,380 late fills.

Two first attempts were wrong:

- Warming the heap in blocks of 16 MiB changed nothing, since a segment needs 80 MiB in one piece.
- Dividing a turn's budget evenly among the gateways worked here, but would have throttled the busiest one while the others
  left their shares unused. The turn now counts the bytes that it has really taken.

