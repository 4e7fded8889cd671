# A check in a forked child repeated tokens

**Found by** an outside test.

**How it showed.** The venue got each order six times, and the keepers filled at 100 MB/s.

**Cause.** The child shared the ring, but had its own copy of the check's place in it.

**Fix.** A gateway notices that it is in a child, and there refuses every order, writes nothing and ends nothing.

**Test.** `Embedding.AForkedChildIsRefusedAndNoFileTakesThePlaceOfAClosedStream`.

**Cost.** One comparison for each check. Not measured.
