# A client that had missed 400,000 reports could never resume

**Found by** an outside test.

**How it showed.** The gateway closed each new socket with "it reads too slowly". The `Client` heard none of the reports, nor its next order's answer.

**Cause.** A resume queues all missed reports at once, up to 23 MB, and a connection may have only 16 MiB unread. A `Client` with an order in doubt drops what it holds at each break, so no attempt got further.

**Fix.** What a resume repeats does not count towards that limit.

**Test.** Only the outside script `resumed_client_reads_too_slowly`, on real processes. There is no unit test yet.

**Cost.** A resumed connection can hold up to 23 MB more until it has read them.
