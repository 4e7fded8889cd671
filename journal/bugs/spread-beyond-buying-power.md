# A spread beyond its buying power is never blocked

**Open.** Each leg asks for its own right to trade, and the ledger does not know that they belong together. It grants the first, and will not refuse the second while that is unspent. So the spread is refused after 500 ms, each time.

The fix is for a wish to name its other legs. Under a model's arrays, legs that each fit but not together have the same cause.

**Test.** `Client.KnownIssueASpreadBeyondItsBuyingPowerIsBlocked`.
