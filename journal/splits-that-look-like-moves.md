# No rule can see a small split that nobody enters

Take two nights on which nothing is loaded or entered. In one, a stock at 100 splits 5:4 and opens at 80. In the other it opens at 80 on bad news. The feed, the books and the commands are the same
in both, so any rule answers alike in both. A holder of 1,000 shares has 100,000 in one and 80,000 in the other. A short seller owes 100,000 or 80,000. Whichever the rule believes is too kind to one of them.

| Rule | Outcome |
| --- | --- |
| Wait for an operator after a step near a common ratio | It is done for 3:2 and for 2:1 and more, which markets rarely make. But 5:4, 6:5, 11:10 and 21:20, each with a night's own move of 2% either way, cover nearly every fall from 3% to 22%. A 5% fall of the market would stop the firm. |
| Give no room for a gain until it has lasted | A split's price lasts. |
| Give no room for an overnight gain until a load | Safe for shorts, but a firm without loads would never get a gain, and a long holder still shows a loss that it doesn't have. |

So it is an assumption: a split is entered, or is in the night's statement, where the holders' shares show it from 4% on.
