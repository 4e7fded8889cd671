# A million accounts and two million instruments

## The problem

More than 1M instruments were refused, and a firm of 1M accounts had not opened after 270 s. Counting the tables showed why 60 gateways
could never fit: each kept about 650 bytes for an instrument and 280 for an account's name and positions, or 1.6 GB. Every process
parsed and hashed 290 MB of files. A night aged every option, so it made a list of 144 MB, which each shard was to send to each gateway.

All timings here are local, single runs, on four or sixteen cores of a machine that was busy with builds.

## Decisions

**Ids.** Stored ids have 20 bits of index under 9 of generation. Taking the new bit from the top of the generation would have kept ids within
29 bits, but would misread a place that had turned 256 times. A width for each cluster would have kept old clusters small for good. So the bit lies above the
generation, and an id is no longer its index even in the first generation. One cast of that kind came in within twenty commits, and was found by reading.

**Contracts by family.** Options that differ only in strike and volatility share the other terms, so a contract takes 24 bytes, not 64 + 72, and comes by value.
A night ages the families. An edition names only the contracts that were stated, and the days that passed. Tables are in pages that copies share.

**An image of the files.** The first process writes the packed tables, and the others read them. Mapping the file would have saved 130 MB a gateway, but only because
gateways on one machine would share it, and they stand for separate ones. `account` takes 0.17 s with the image, and reading the files takes about 10 s.

**A load in parts.** One staged command would have been all or nothing, but needs stored state of its own, and ends in one turn that changes 2M contracts
on every node. Parts are ordinary revisions. The price is that a load can stop half way, so `open-day` looks for its last part. The first version
checked only loads, and reported a repeated `risk-terms` as done with most of its parts missing.

**Runs.** A choice ranks at most 4,096 awake and 256 dormant accounts, with the best 64 of those seen before. Smaller shards choose as they did.

## What broke, in order

| Symptom | Cause | Cure |
| --- | --- | --- |
| 6.2 s from a bid to leading | Marks for 2M instruments took longer to make than `leader_timeout`, and were then thrown away as stale. | No course of doubt for an option without a tick. A ledger went from 1,086 to 601 MB. |
| `up` took 17 s | It read the files twice. | The image. |
| The feed spent 4.4 s of CPU in one load, 50 ms at a time | It was taught all options in one message. | Parts of 16,384. |
| A leader spent 11% of its time looking for splits | It visited every stock in each turn, from the second day on. | Only those that moved. |
| A failover took 3.4 s, and fills were late | A standby drafted 32 accounts of a checkpoint a tick, and followed no journal meanwhile. | Later parts go 64 at a time. |
| Standbys made marks three times in one takeover, at 130 ms each | Many records made them start again. | They keep one set ready. |

## Trading at full size

The question: what denies a large firm's orders? `headroom bench large --seconds 10 --seed 8403` on a quiet 32-core machine, once, before busy accounts had [a word of their own](two-words.md).
It denied 618,000 per million, with no violation: 431,000 as `budget_elsewhere`, 172,000 as `prices_stale` and 15,000 as `price_move`. From the sixth second on, most 100 ms denied 7 to 15%.

| | Cores | Largest jobs, in cores | Age of its prices, ms: p50; p99 | Memory, GiB |
| --- | --- | --- | --- | --- |
| Four leaders | 3.5 | Cards and sleep 0.61, reports 0.55, the looks' reviews 0.53, looks 0.47, levelling 0.31 | 25; 151 | 25 with the standbys |
| Sixty agents | 6.9 | Settling 2.8, prices 2.4, use 0.8 | 15; 117 | 42 |

The machine had 78 GiB in use, against an aim of 64. On one of 64 GiB a ledger was killed for want of memory.

- **All four shards changed leader with no fault given,** each for not hearing most gateways. A successor writes every card again, which was the leaders' largest job, and the lender refuses an account that has none. Nothing waits for the cards before the firm counts as ready.
- **Nearly every first order made a tally:** 71,000 a second. A refusal presses the purse, and a pressed purse is counted by scenario, though the ledger lends a casual account only money. Reports came to 320 bytes a use.
- **Denials jumped back to nearly 90% at each whole second** of the first three. That is not traced.

The report's `by_activity` now has `first_orders`, of which 99% should pass. Two more runs had two words, and waited 8 s before their orders so that the cards could be written.
The second is a crude trial. It has no limit on unreviewed loans, and makes no tally for a purse that may keep little free. The host disturbed both: their cores waited 41 and 50 s for it.

| Denied | All | First orders | The busiest 1% of accounts | Agents' settling, in cores with their waits |
| --- | --- | --- | --- | --- |
| As it is | 44% | 47% | 30% | 4.9 |
| The trial | 35% | 36% | 25% | 0.5 |

Neither had a violation, and the trial approved one order over the true limit at its instant. It is not in use, as one disturbed run that is still so far off shows too little.

- **Cards are not why the opening fails.** Its first half second denied 85 to 92% in all three runs, nearly all as `budget_elsewhere`, with the wait and without the limit too.
- **A calm market still denies 7 to 9%,** and the median answer takes 45 to 50 us. So our guess is that loans miss `loan_wait`: nearly every order asks, one core serves all the lenders, and five check threads share each of theirs. Late replies were not counted.
- **In the jump the common word is 0.4 to 0.5 s old** at its p99, and the leaders spend 1.4 to 1.7 cores on looks and their reviews.
- `LargeSheets::keep_losses` took 1.5 to 1.8 of the agents' cores in both, and fresh pages 1.3 of theirs and 1.1 of the ledgers' in the first.
- Both runs still logged hand-overs that no fault had caused, three and four.

## Not tried

- A run's slack is 1 KB of an idle account's 2 KB, and a ledger keeps two checkpoints in memory. Rounding it to 16 bits would change rooms by cents.
- A gateway's line for each option is 64 bytes. A line for each family would save 100 MB, for one more miss in the check.
- Listings since the founding still travel and are checkpointed as text, so they are bounded by 32 MiB.
