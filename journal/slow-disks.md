# Six seconds without a fill, and nothing down

## The problem

Two keepers' disks were capped at 20 and 40 operations a second. No node was down, and no fill was booked
for 6 s. A sync took about a quarter of a second on the faster of the two, so the caps alone don't explain that.

## Reproducing it

The real processes ran on a 32-core AMD EPYC virtual machine that was busy with other work. Each capped disk was ext4
on a loop device, over a FUSE file that serves so many requests a second. The load was `peak` with 4 gateways, 300
accounts and 20,000 orders/s for 30 s, unless the row says otherwise. One run each, before any change:

| Conditions | Slowest fill, s |
| --- | --- |
| No caps, but `slow_disk` faults of 450 and 225 ms | 0.48 |
| The caps | 0.55 |
| The caps, with logs, ledgers' folders and their histories on those disks | 0.65 |
| The same at 250,000 orders/s | 0.73 |
| The caps, and another program writes 40 MiB to each disk | 2.4 |
| 100 MiB | 5.1 |
| 110 MiB | **6.2** |
| 130 MiB | 8.1 |
| Caps of 10 and 20, and one leader is paused for 300 ms | 3.5 |
| Caps of 7 and 14, the same | 4.4 |

So a burst of buffered writes is enough. The kernel queues it whole, and a sync waits behind it. We don't know that
the first sighting had this cause, since keepers logged nothing about their disks. It is the only cause we found that
gives 6 s at these caps.

No protocol can save on two disks of three while two are busy. But we added to the wait in four ways:

1. After 5 s with nothing saved, every leader stepped down. Its successor then needed two more syncs from the same disks,
   and the fills had to be sent and saved again.
2. A bidder gave up after 2 s without its promises, and bid anew. The new promise went to the back of the queue.
3. Three seconds after any takeover the shard was handed back, which is a second takeover on slow disks.
4. Every write went to fresh blocks, so every sync also committed ext4's journal.

## What we changed

The simulated disk now has a cap that all its lanes share, and a neighbour. Simulated times are exact:

| Change | Case | Longest time without a fill, before | After |
| --- | --- | --- | --- |
| A leader whom all three keepers answer waits 30 s | Caps of 20 and 40; the faster is busy for 5 s | 6.35 s, two new terms | 5.44 s, none |
| Keepers answer a bidder before their sync, and it waits as a leader does | Caps of 7 and 14; a paused leader | 8.99 s | 6.43 s |
| No handback while saves are slow | Caps of 40 and 80; a paused leader | 0.89 s, two new terms | 0.62 s, one |

The second row has the third change in it too. A leader that misses a keeper still leaves after 5 s, because a standby may reach a better pair.

On a disk whose last write took over 20 ms, a write to fresh blocks is now filled up to 256 KiB with zeros. The next few
replace those, and their syncs need no commit. Real processes, with the three changes above in both columns:

| Caps | Median fill, ms | With zeros | Slowest, ms | With zeros | Approved, of 600,000 | With zeros |
| --- | --- | --- | --- | --- | --- | --- |
| 20 and 40 | 333 | 133 | 672 | 400 | 596,713 | 596,692 |
| 10 and 20 | 541 | 279 | 1,230 | 913 | 426,164 | 584,940 |

With all four, the two paused leaders above cost 1.7 s and 1.8 s, so no fill was late. Under the 110 MiB burst the slowest
fill took 5.6 s, and the faster keeper's slowest write 5.7 s: what is left is the disk's. A keeper now warns of such a write,
and the manual asks for a disk of its own.

## Wrong guesses

- A fixed delay for each sync, as `slow_disk` gives, never cost a fill more than two syncs, even at 2.5 and 1.25 s. It never lets a queue build up.
- We suspected the slowest keeper's repair, which reads from its peers, and log lines that block on the capped disk. Neither made a fill late.
- A whole MiB of zeros halved the median too, but takes four operations. Its slowest fills took 0.71 and 1.31 s, though on a busier machine.
