# A rare failure of a seed (open)

**Found by** the simulator, in one of 4,000 new seeds. The cause is not proved, and no fix was tried. The other that failed among them, 4002975, is [fixed](bug-cap-cancels-too-many.md).

| seed | how it shows | likely cause | test, expected to fail |
| --- | --- | --- | --- |
| 4003822 | Two gateways are recalled from in turn without end, while nobody trades. No answer is wrong. | A recall to 226.93 that each gateway already meets, but for rounding. | `KnownIssueInASeed.BudgetsComeToRestWhenNobodyTrades` |
