# The ledgers' questions stall an exchange

**How it showed:** one run of `full` (seed 9203, 7 s) at full size, on a slow 32-core machine, had 3,810 fills later than their 2 s, and refused two million orders as `exchange_unreachable`. No fault was given.

**Cause:** a ledger that suspects a deficit asks every exchange for the account's open orders, and asks again after 50 ms with no answer. The exchanges got 3,800 such questions a second, and answered each at once by a pass over all the account's orders.
That took 0.7 cores, and up to 1.6 s in one turn. So an exchange that was behind was asked more, and its fills waited.

**Fix:** questions wait in a queue at the exchange, or the adapter. A repeated one takes the place of the first. Each order that an answer passes over earns a rest of 1 us, and up to 100 ms of rest is kept unused.
So a turn lists at most 100,000 orders and one account's more, whoever asks. A ledger already learns how slow an exchange's answers are, and waits for them.

Asking less was the other option. Each shard would still ask by itself, and trims of reduce-only orders ask too.

The stall came in one run of many, so no run at full size shows that it is gone.

**Test:** `ExchangeTest.AFloodOfQuestionsAboutALargeAccountTakesLittleOfItsTime`.
