# Options on futures lapsed in the money

**Found by** an outside test.

**How it showed.** Short calls on a euro future, with a strike of 1.08 and the future at 1.089, were not assigned. That is 1,125 a lot.

**Cause.** Every option had to be in the money by 0.01, which is the rule for stocks.

**Fix.** An option that is on a future, or pays cash, is exercised if it is in the money at all.

**Test.** `Night.AStatementCutBeforeTheExpiriesIsSettled`, `Night.AnEntryOfVersion2GivesTheBooksThatItDid`.

**Cost.** Older journal entries replay by the old rule, so that they give the books that they did.
