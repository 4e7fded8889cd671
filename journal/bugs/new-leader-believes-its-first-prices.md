# A new leader's daily loss limit believed a bad print

**Found by** an outside test.

**How it showed.** The leader crashed just as a holding printed 10 for 100. Its successor made the account close-only for the day, 0.6 ms before it logged that price as in doubt.
After a restart in the night, a bad first price became the day's start, and hid a real loss of 9,000 on a limit of 5,000.

**Cause.** Prices counted as fresh as soon as they were heard, but a leader began to doubt them only later in its turn. Whatever came between, a command too, saw no doubt.

**Fix.** Prices are fresh only once the leader has judged them. That holds for every reader.

**Test.** `DailyLoss.IsNotMadeByAFalsePrintThatANewLeaderHearsFirst`.

**Cost.** A new leader's first prices count at most a turn later.
