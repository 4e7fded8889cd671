# Our own journal, with etcd only as a directory

## The problem

At peak, 60 gateways each save a batch of approvals every millisecond, about 60 MB/s in all, and
every grant waits for a shard's entry. A dead leader must be replaced within 500 ms, and a node may
come back with an older disk. Writing a replicated log is a well-known way to lose data, so the
first question was whether a packaged one would do.

## Options

Debian has no NuRaft, braft or Aeron. It has etcd 3.4.23, which we run anyway, so that is the one we
measured. Both ran as three members on loopback, on one virtual disk and a busy 32-core AMD EPYC
virtual machine (load average 40 to 60), with entries of 1 KB.

| | etcd as the log | Keepers |
| --- | --- | --- |
| Command | `experiments/etcd_as_journal/run.py` | `experiment_journal_load` |
| One writer, median | 1.81 ms | 0.57 and 0.74 ms in two runs |
| Entries saved a second, of 60,000 offered | 21,522 | All, beside 20 MB/s from a shard |
| Leader killed, to the next write | 1,130 ms | 225 to 250 ms in three runs |
| Any one storage node killed | An election, if it was the leader | No pause: the worst entry took 20 ms |

etcd's throughput came from its own gRPC load generator. Its latency went through its JSON gateway
from Python, which adds to it, and its timeouts were the defaults. Each etcd figure is one run.
Tuning might close those two gaps, but hardly the threefold one in throughput.

A third option was keepers for the data, with etcd to hand out epochs and record where each journal
ended. We did not build it. A failover that coincides with the loss of etcd's leader would take the
1,130 ms above. And an etcd member restored from an older disk can lose a committed write, so the
keepers would have had to enforce epochs themselves in any case. Once they do, two promises out of
three are an election, and etcd adds only a second thing that must be up.

## What we chose

Keepers enforce epochs, and one procedure serves for sealing and for leading. The price is about
4,000 lines that have to be right.

**A restarted keeper waits for both peers.** We looked for a way to go on with one keeper dead and
another freshly restarted, and there is none that is safe. The dead one and the restarted one may
have been the two that promised a new epoch. If the restarted disk is an older copy, the third
keeper knows nothing of it, and the old writer would get its quorum back.

**Waiting for both is still not enough.** A keeper can acknowledge an entry, lose its disk, and catch
up before the entry has reached either peer. When one of them then acknowledges too, the writer
counts two copies and there is one. Answers therefore carry boot ids (`src/core/journal/quorum.h`).

**A copy may have holes.** If a wiped keeper had to fetch the whole day before it counted, the
cluster would be one failure from a stop for hours. Saved entries never change, so it needs only the
epochs and the unsaved tail. It was counting 11 ms after a start with an empty disk. The same holes
serve for lagging keepers, so writers keep nothing for them, and for damaged records.

## What the tests found

We removed five safeguards, one at a time, and ran the scripted tests and up to 150 random seeds.

| Removed | A script failed | First random seed that failed |
| --- | --- | --- |
| Boot ids must agree | yes | none |
| Voting "unknown" until level with the peers | yes | 94 |
| Learning promises from the peers | no | 1 |
| Acknowledging only after the sync | no | 23 |
| Cutting a torn tail at start | no | 3 |

Neither kind of test would do alone. On the real code, about 9,400 random runs lost or changed
nothing, but nine failed to make progress, for three reasons, all since fixed:

- After a spell of slow disk, a takeover's read of the tail queued for seconds behind reads of history.
- A keeper that found damage in an unsaved entry, which no other copy had, went on claiming it, and
  its restarted peers waited for that entry for ever. It now cuts its copy short and rejoins as if
  it had restarted.
- The mark that says how much is saved could be lost with a disk while the order to drop those
  entries survived, so a sealer waited for an entry that was gone.

With those fixes, seeds 1 to 8,000 pass.

A run of the whole cluster showed one more: a leader that could send but not hear kept its standbys
away with heartbeats, for a failover of 660 ms. Its heartbeats now say that it hears nothing.
