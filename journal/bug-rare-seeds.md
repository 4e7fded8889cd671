# Two rare failures of seeds (open)

**Found by** the simulator, each in one of 4,000 new seeds. Neither cause is proved, and no fix was tried.

| seed | how it shows | likely cause | test, expected to fail |
| --- | --- | --- | --- |
| 4002975 | An account is capped far below its equity, and one order more is cancelled than the true margin needs (`false_deficit`). | The ledger takes what fills have lost since the run from the capped room, though the equity above the cap would bear it. | `KnownIssueInASeed.ACapCancelsNoMoreThanTheTrueMarginNeeds` |
| 4003822 | Two gateways are recalled from in turn without end, while nobody trades. No answer is wrong. | A recall to 226.93 that each gateway already meets, but for rounding. | `KnownIssueInASeed.BudgetsComeToRestWhenNobodyTrades` |
