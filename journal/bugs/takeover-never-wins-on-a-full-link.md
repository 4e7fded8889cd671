# On a narrow link, no takeover ever won

**Found by** a run of the bench on seven network namespaces, with each machine of the centre limited to 8 Mbit/s.

**How it showed.** A shard lost its leader with its opening runs unsaved. Four minutes later it still had none, though the links were no longer full and its journal had over 40 terms.

**Cause.** A candidate fetches the unsaved tail and sends it to all three keepers, whose answers can only follow it. It gave up after 0.4 s without an answer, or 2 s without the tail, and the next
candidate began again with the same tail. Standbys grow more patient [while terms are short](../election-storms.md), but a candidate did not.

**Fix.** Until it has won, a candidate gives the keepers the same grace as standbys give a leader. With it, the same run started and ended with a clean audit.

**Test.** `Replicas.ATakeoverWhoseTailFillsItsLinksWinsInTheEnd`.

**Cost.** After several short terms in a row, a candidate that is cut off gives up as much as 6.2 s later. A tail that needs longer than that to cross its link still never wins.
