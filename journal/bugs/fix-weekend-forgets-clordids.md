# A weekend's stop used up a FIX session's memory

**Found by** an outside test.

**How it showed.** After `down`, and `up` 25 hours later, a traded order was called "never left", and its ClOrdID traded again.

**Cause.** The store's clock moved over the gap if the machine had not rebooted.

**Fix.** The clock stands while nobody holds the session. An ended order is also followed until the records have spoken of it once, however long that takes.

**Test.** `FixMemory.AnOrderIsForgottenOnceADayIsKnownToHavePassed`, which now has a stop of 60 hours.

**Cost.** A cluster that runs eight hours a day remembers three days of ClOrdIDs.
