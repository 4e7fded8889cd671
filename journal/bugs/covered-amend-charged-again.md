# An amend of an order with cover was charged against a credit limit again

**Found by** an outside test.

**How it showed.** Under a firm's own model, cutting a covered sale from 1,000 lots to 900 got `credit_limit`.

**Cause.** The check took the order's token for what it holds. A covered token names a millionth, but the order holds its whole charge of the limit.

**Fix.** The check takes such an order to hold the amend's charge for each lot. The agent knows the true hold, and takes the difference or rejects the amend.

**Test.** `CoveredCredit.AnAmendNeedsCreditOnlyForWhatItAdds`.

**Cost.** An amend to a bolder price that doesn't fit is approved and then rejected, and not blocked.
