# An urgent command first read the reference files

**Found by** an outside test.

**How it showed.** With 990,000 instruments, `kill account` took 4 s, and said that it had taken 7 ms.

**Cause.** The tool looked the name up in the files, and began to count when it sent the command.

**Fix.** `kill`, `restrict`, `controls`, `cap` and `withdraw` ask the ledger for names. The time runs from the program's start, or from the request's
arrival at the console.

**Test.** `Floor.AnUrgentCommandReadsNoReferenceFile`.

**Cost.** A name costs a round trip, and 250 ms for each silent shard that is asked first. These commands no longer notice reference files that are
not the cluster's.
