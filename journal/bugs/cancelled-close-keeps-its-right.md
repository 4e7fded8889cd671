# A cancelled reduce-only order kept its right to close

**Found by** an outside test.

**How it showed.** After a gateway's restart, a stop was cancelled to be sent again. An ordinary offer rested beside it, and not
one share could be closed.

**Cause.** The books keep adopted orders as sums, and gave the right back only as the whole sum shrank below it.

**Fix.** A fill or a release says whether its order was reduce-only, and takes that much of the right with it. Older events say
no, and so replay as before.

**Test.** `AdoptedClose.*` in `tests/simulation`.

**Cost.** None.
