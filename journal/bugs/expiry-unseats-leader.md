# A large expiry unseated its leader

**Found by** an outside test.

**How it showed.** `open-day` with 720,000 expiring positions on one shard changed the leader.

**Cause.** The books settled them all in the turn that took the command, which needed about 0.3 s.

**Fix.** That turn now stops after 32,768 holdings. The leader settles the rest as it does late fills, as many in each turn, with a record for each account. Such an account gets no run meanwhile, and commands other than kills wait.

**Test.** `Revised.ADayOpensWithABoundedNumberOfSettlementsAndTheRestComeToTheSame`.

**Cost.** The journal has 16 bytes more for each later position. So that they keep their smaller cent, the holders of options on a stock that has split that night are still settled in the first turn.
So is all that a load settles: a second load, a snapshot or a split may follow it, and each would have to wait for the rest or settle it. `Night.ALoadSettlesABoundedNumberOfPositionsInATurn` is expected to fail.
