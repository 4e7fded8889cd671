# Processes compare terms when they meet, and tools follow nodes that move

## The problems

- An embedded gateway whose `accounts.csv` was sorted otherwise approved 12,000 of margin on equity of 10.
  Messages name accounts by position. Each machine pinned its own copy of the files, an embedded gateway
  pinned nothing, and the handshake held only a 32-bit digest of seven settings, which commands were spared.
- A gateway with a lower `additions_max` wrote past its board. So did every gateway, when the whole
  cluster's value was lowered after an import.
- After a ledger moved, the console's kill got 504 for as long as the console ran. `status` read the
  directory, and so saw nothing wrong.

## What to compare

| option | why not, or why |
| --- | --- |
| A longer digest of everything | It can't say what differs, and a command must agree on less than a node. |
| Named values, sent only after digests differ | A second path, and half a round trip more for every command. |
| Named values, sealed with the secret, beside each proof | Chosen. 1,040 bytes each way and no further round trip. A stranger reads nothing. |

The reference files are compared byte for byte. A digest of their meaning would forgive other line
endings, but keepers, relays and risk workers would have to parse them at every start. They must take
part, or a feed and a gateway that meet only through a relay could disagree.

A process keeps the digests from its start, so an edit to a file can't cut a running console off. A kill
of the firm, a desk or a gateway uses no position in the files, and doesn't compare them.

## Finding a node

| option | why not, or why |
| --- | --- |
| Read the directory before each command | Every kill would wait for etcd, and for its timeouts when it is down. |
| Poll it from every tool, as nodes do | Each gateway's lookups would double its load, for an event that is rare. |
| Read it in the background once a node has been missed for 90 ms | Chosen. It costs nothing while all answer. |

## A wrong guess

`up` failed to restart a killed gateway 5 times in 150, with the ring still locked. Waiting on the dead
process's pidfd first still failed 2 times in 150: a lock can outlive the report of its holder's end.
Trying the ring, the disk and the ports for two seconds failed 0 times in 150.
