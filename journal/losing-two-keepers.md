# Noticing that two keepers have lost data

**Problem.** Two keepers that started empty beside a stale third took its copy for the journal. A withdrawal and a kill that only they had saved
were gone, an account of 10,000 was approved 5,000,000 of stock, and nothing alerted. Three empty keepers began a new history, and only a ledger
with a checkpoint on disk, a minute after its start, declined to lead it. Found by an outside test.

Nothing can bring those entries back. The aim is to stop, and to let an operator decide. A first start, and any single loss, must need nobody.

## Options

| Rule | Why not, or why |
| --- | --- |
| Two keepers are empty and the third is not | It misses older copies and damage. It also stops a young cluster in which one keeper never got an entry and another is replaced. |
| Two lack an entry that the third knows to be saved | That is also one lost disk beside a keeper that is only behind, which is safe. |
| A counter on each disk, kept by the peers in a file | A sync of its own takes 8 to 10 operations, a quarter of a disk that is capped at 40 a second. A counter also outlives deleted segments. |
| **Each keeper remembers how far each peer has had each journal on disk** | Chosen. It is 72 bytes in the log, with a write that is due anyway. The evidence vanishes as a keeper catches up, so neither the stop nor the consent is stored. |

A keeper with less than is remembered of it joins only if neither peer has less too. It copies no tail before both have reported, or the first
to return would hide its loss from the second.

The memory must be there before anything is saved. So joining a shard counts as having something: a new keeper notes it on its own disk, both peers
note it on theirs, and only then does it vote or take entries. That costs a first start two more syncs in a row, and all three disks must be writable for it.
Judging by the third keeper's entries instead would miss one that never got any, and would stop a young cluster that has lost one disk.

That can't see three lost disks. So other nodes attest one saved entry each: a ledger from a small file, an archiver from its packs, a gateway
from its ring. A gateway saves one empty entry in each incarnation, to have something to attest. If no copy has it, after both peers have answered
two later surveys, the keepers stop.

Having new keepers wait for every node's word would close the last gap, a witness that is down. But then no cluster could be founded with a machine missing.

Consent is refused while a ledger or an archiver still attests. It holds another history than the rest would go on from, and its folder is the only
trace of what was lost, so the operator moves it aside. An archiver is now [cut back](bugs/accept-loss-rewound-only-keepers.md) instead.

## Wrong guesses

- The memory was first written again after each start. A keeper that restarted twice within 0.2 s lost it with the segment's summary, fell back on
  the rule for old folders, and stopped a sound cluster: seed 31 of the chaos test. It is now in the summary's file. Seeds 1 to 100 and 301 to 500 pass.
- The memory was first of saved entries only, so it reached the disk a survey and a write after the first entry. A keeper that stopped before that
  remembered nothing, and two empty ones went on beside it without an alert. The outside test failed so once, on a busy machine. In simulation it took
  a stop between 16 and 121 ms after the first start: 8 of the 25 moments that `YoungKeepers` tries.
- Keepers ignored testimony while they read their disks. An empty ledger then founded a shard in the 100 ms before it was repeated.
- A ledger that was still reading its checkpoint told its peers that it had none. That race was old, and one more file read made it show.

## What is left

Two disks that are rolled back to a moment after the third's last look, with no witness, are the same as a power cut at that moment. No rule can tell.

## Damage that nobody reads

A damaged entry was found only by a reader, so three copies could rot one after the other. Keepers now read their full segments in turn, at 4 MB/s
at most. Using the readers' path would have read a segment once for each of its journals, so it is read whole, and checked in memory. Packs are not scrubbed.

**Tests.** `TwoLostDisks.*`, `ThreeLostDisks.*`, `LostDisks.*`, `YoungKeepers.*`, `Archiving.EmptyKeepersDoNotBeginAfresh*`, `Commands.TwoEmptyKeepersWaitForConsent`,
`Keepers.DamageThatNobodyReadsIsRepairedBeforeTheNextDiskHasAny`.
