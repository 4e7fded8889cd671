# After a failover, one absent gateway holds all that the lender had

**Open** for a gateway that is lost together with the leader, and fixed for one that was away before. **Found by** `bench chaos`.

**How it shows.** A gateway is cut off or dead, and its shard's leader changes before it is reclaimed. Until it reports or is reclaimed, orders that need a loan are refused.
In a fall of 5%, nearly every account of the shard is stopped for about a second. No answer is wrong.

**Cause.** A loan needs no sync, so the journal has only what the lender may lend in all. A new leader must take whatever no first report accounts for to be with the gateway that it has not heard.

**Fix.** A leader bars a gateway from loans after 150 ms of silence, or 45 ms while prices move. It books the last loans, and then journals the bar. A successor frees the allotment without that gateway's report.
It then journals the most that the gateway holds of each account by scenario, and the successor frees the rest of each ceiling.

**A remedy for the rest, not built.** The lender gives one gateway at most a part of an account's pool until the journal names it as a large borrower.

**Tests.** `WarmTakeover.AGatewayThatIsAwayKeepsWhatItHeldByScenarioAndNoMore`, `Lending.AGatewayThatIsAwayKeepsOnlyItsOwnShareThroughAFailover`, `Lending.AGatewayThatTheLeaderDoesNotHearIsLentNothing`, and
`KnownIssueInAFailover.AGatewayThatIsLostWithTheLeaderKeepsOnlyItsOwnShareOfTheRoom`.
