# A confirmed withdrawal left a cash account's bid open

**Found by** an outside test, on real processes.

**How it showed.** An account with 20,000 left kept a bid for 99,000, which filled.

**Cause.** Only a deficit of margin cancelled orders. Buying power was tested only when lots were granted.

**Fix.** After a confirmed withdrawal the ledger lists the account's orders, and cancels the newest that lack buying power. It repeats that until none does, two lease terms later.
While a price has jumped, buying power proves nothing, for this or for a block.

**Test.** `Client.AConfirmedWithdrawalCancelsTheNewestBidsThatLackBuyingPower` and `Client.AJumpProvesNoLackOfBuyingPower`.

**Cost.** None. A leader that is lost before it has sent the cancels leaves the orders open.
