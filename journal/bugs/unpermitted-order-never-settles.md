# An order for another's account stayed in doubt for ever

**Found by** an outside test.

**How it showed.** Its connection broke before the `not_permitted` came, and every inquiry about it got `unknown`.

**Cause.** A client was told nothing about an account that it may not trade.

**Fix.** It is told about its own connection's orders. From the records it is told only that an order is absent.

**Test.** `Binary.AnOrderForAnothersAccountIsSettledAfterABreak`.

**Cost.** A client can learn that an id is not among another account's approvals.
