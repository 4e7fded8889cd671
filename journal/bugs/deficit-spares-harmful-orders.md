# A deficit left open the orders that deepened it

**Found by** an outside test.

**How it showed.** A bid for 10 at 95, with the stock at 66, stayed open for minutes in a deficit.

**Cause.** [Two were reproduced](../volatilities-and-bad-prints.md#deficits). An order that closed a holding was spared at any price. And a hedged
account's worst scenario could be none of the four that gateways report on.

**Fix.** A closing order is spared only up to the holding's value in the fullest scenario. For an account in deficit, gateways report on its worst
scenario too.

**Test.** `StaleBid.IsCancelledThoughItClosesAShortOne`, `StaleBid.IsCancelledWhereTheWorstScenarioIsNoProbe`,
`NewDeficit.CancelsWhatDeepensItInAScenarioThatIsNoProbe`.

**Cost.** A fifth scenario in the reports of accounts in deficit. Its time was not measured.
