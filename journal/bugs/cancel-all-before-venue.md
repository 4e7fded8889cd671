# A mass cancel was called done before the venue had it

**Found by** an outside test.

**How it showed.** With the order session down, `cancel-all` said "cancelled 1 order", and the order traded.

**Cause.** The adapter answered as the simulated exchange does, whose cancels take effect at once.

**Fix.** It answers once the last of the orders has ended, with the number that were cancelled.

**Test.** `Unanswered.AMassCancelIsAnsweredOnceItsOrdersHaveEnded`.

**Cost.** The answer waits for as long as the venue does.
