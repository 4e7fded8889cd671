# Mending a mistyped founding date expired every option

**Found by** an outside test.

**How it showed.** The founding files had last year's date. The first load took the cluster to have been idle for a year.

**Cause.** A date that no command had given was taken to be right.

**Fix.** It is judged by the clock at the cluster's first command.

**Test.** `Recent.TheFoundingsDateIsAsOldAsTheFirstCommand`.

**Cost.** A cluster that had no command at all for its first two weeks ages what its first load leaves out by one day. The check says so.
