# One long path crashed the console

**Found by** an outside test.

**How it showed.** Under `ulimit -s unlimited`, a request with no token and a path of 4,070 letters ended the process.

**Cause.** The HTTP library's regular expressions recurse for each character, and with no stack limit a thread gets only 2 MiB.

**Fix.** The console's threads get at least 16 MiB, whatever the limit.

**Test.** `Server.TheLongestLinesFitAThreadsStackWhateverTheProcessGivesIt`.

**Cost.** Address space only.
