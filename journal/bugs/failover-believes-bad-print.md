# A new leader believed a print near the contract's old price

**Found by** an outside test.

**How it showed** A stock was listed at 100 and had long stood at 50. Two seconds after a failover it printed 100, and a holder's room went from
40,000 to 480,000.

**Cause** A new leader took the contract's price for the last one that had lasted.

**Fix** Until it has seen a price last, a leader doubts one that is far from the contract's or from the first that it saw. If it has seen no jump at
all, it also doubts one that is over two scan ranges from the account's run, as the print may be older than the leader.

**Test** `OldPrice` in `tests/simulation/bad_print_test.cpp`.

**Cost** If a bad print ends just as a leader begins, an account that was run at it gets its room back only after `gain_wait`.
