# A withdrawal was judged at the best end of a doubt, and ignored held fills

**Found by** an outside test, on real processes.

**How it showed.** During a print of 1,000 for 100, an account of 20,000 withdrew 500,000 with no `--confirm`. After a real crash another took out more than it was worth.
A cash account took out 100,000 of which a held fill had spent 90,000.

**Cause.** The test used the room that proves deficits, which is an upper bound. And orders, cards, cover and withdrawals each had their own test of whether a room is known.

**Fix.** A withdrawal uses the room that orders get, with no open order in it. All four share `is_room_known()`.

**Test.** `DoubtedWithdrawal`.

**Cost.** A gain that is in doubt can be withdrawn only with `--confirm`, or after `gain_wait`.
