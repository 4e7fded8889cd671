# The simulated exchange valued options by their first terms

**Found by** an outside test.

**How it showed.** After a split, a market purchase of a call worth 1.69 filled at 0, and a stop at 0.50 fired at once. Days to expiry never counted down there either.
And an imported option was taken for a stock, with its volatility of 0.31 as its price.

**Cause.** It read the contracts once, from the founding files.

**Fix.** Once there has been a revision or an imported option, shard 0's leader names its edition to the exchanges. A simulated one asks for what it lacks, and saves that with its books.

**Test.** `Revising.TheSimulatedExchangeValuesAnOptionByItsNewTerms`, `Revising.TheSimulatedExchangeValuesAnImportedOption`, `Editions.RevisedContractsAreSavedAndAnOlderAnswerChangesNothing`.

**Cost.** Three new messages. One goes to each exchange twice a second, and needs no sync. A simulated exchange's books begin with its contracts from then on.
