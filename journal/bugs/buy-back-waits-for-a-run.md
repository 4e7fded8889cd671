# After a jump, a writer's buy-back waited behind all other holders' runs

**Found by** an outside test.

**How it showed.** A stock rose 40%, which put 300 writers of its calls in deficit. Their reduce-only buy-backs were refused for over 15 s.

**Cause.** An order must fit the last run's room too. The calls were small in that run, and so was their slack. Only a new run helps, and an account with no open order
had no place ahead of the idle ones.

**Fix.** A likely deficit that is sending orders, even denied ones, is run as early as one with open orders. The rule about the run's room stands.

**Test.** `BadPrint.AWriterThatTriesToCloseIsRunBeforeIdleHolders`.

**Cost.** The buy-back still waits for one run.
