# The upgrade forgot the day's traded value

**Found by** an outside test.

**How it showed.** An account traded 900,000 under release 0.3.0. After an upgrade on that day, another 900,000 passed a new limit of 1,000,000.

**Cause.** That release's checkpoints have no such sum.

**Fix.** The first file with a limit on daily value needs `--confirm` on a day that such a release began, and the command says why. The trades are
still not counted: each replica has counted those after its own checkpoint, so a recount needs a new record and a mark in the books.

**Test.** It has been tried only by hand, with that release's program.

**Cost.** That one command reads an old entry. With no archiver up it is slow, and does not ask.
