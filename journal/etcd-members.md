# An etcd member never starts from its disk

## The problem

An etcd 3.4 member that comes back with an older copy of its disk can't know that. It may vote, form
a quorum with a lagging member, and lose a committed write. Nothing that we could put beside the data
tells a rolled-back disk from a current one, because a rollback takes the marker back too.

## Options

| option | why not, or why |
| --- | --- |
| Start from the disk, and repair when etcd crashes | It doesn't always crash, and it votes first. |
| Compare the disk's log with the others' before starting | With no quorum there is nobody to compare with, and that is the dangerous case. |
| Treat every disk as stale | Chosen. One path, which every restart exercises. |

With a quorum elsewhere, the member is removed, added under a new identity, and sent a snapshot.
With none, the members found an empty store. That is affordable only because keepers enforce epochs
themselves: each entry has one writer, which reads it back once a second and writes it again if it
is missing.

## What it took

Two fresh members can't found a store while the third still runs the old one: they exit at once, over
and over. So a member that has had no quorum for a while gives its store up too. With eight failed
checks before that, the directory was whole again about 18 s after two of three members were
restarted; it is five now, and the test of that case takes 14 s with its start. Nothing that trades
waits for it.

Passwords would have guarded only the client port, and only once they were switched on in each new
store. Certificates guard the peer port too, from the first instant. They are Ed25519, derived from
the cluster's secret, so every host computes the same authority and there is one file to hand out.
