# One basket of a cash account unseated its shard's leader

**Found by** an outside test.

**How it showed.** A cash account sent one share in each of 1,000 stocks. At most 53 orders were approved, the shard changed its leader twice, and its other accounts got `lease_expired`.
A hundred orders of an account that held 5,000 stocks did the same.

**Cause.** The leader worked out the account's whole buying power for each order, and again for each that failed, and it served a whole report in one turn.

**Fix.** Buying power is a running sum. It is worked out once for each account in a report, and each answer counts only its own instrument again.
A turn begins no further account once it has valued 24,576 instruments. The orders that are left ask again, as they do while a fill is on its way.

Each order still looked through all holdings for one that awaited a price. That took 73% of a leader's time, and unseated it, when an account with 5,000 stocks sent 2,000 orders. It is now asked once in a report too. Only a run on real processes shows this, as simulated time has no cost of work.

**Test.** `Basket.*`. The second counts the accounts that one turn serves, and failed before. The first holds the running sum to the exact amount, and a basket to one look.

**Cost.** When many wide accounts order at once, some wait for another round trip. One account is still valued in one piece.
