# An approval over the true limit after a leader and a gateway died in a gap (open)

**Found by** the simulator, in seed 3000114, one of 1,500 new ones. It has not been shown on real processes.

**How it showed.** A shard's leader and a gateway with resting orders were killed together, and 1 ms later prices gapped by up to 8%. The new leader opened the account again. 237 ms after the gap
another gateway approved an order that took it 54.08 over its true limit of about 1,000. The leader stopped the account 10 ms later, in the turn in which it reclaimed the dead gateway.

**Cause.** Not proved. The timing suggests that until the reclaim, the new leader allowed too little for what the gap had added to the dead gateway's open orders.
The seed passes at 84dbd45 and fails at 72c1356. Its run differs from that of 35f10c8 from the first tenth of a second on, so a change may only have uncovered it.

Seed 6004042 goes 9.30 over, after a gateway's death with no failover. It fails alike at 35f10c8, so that one is older. Whether the two share a cause is not known.

**Fix.** None. In the first seed, the dead gateway's largest order seems to rest on an earmark. A reading of `BlindSpots::of` and `Limits::sum_up` found earmarks counted in both, and no fault.

**Test.** `KnownIssueInASeed.NoApprovalIsOverTheTrueLimitAfterAFailoverInAGap` and `NoApprovalIsOverTheTrueLimitAfterAGatewaysDeath`, expected to fail.

**Cost.** None.
