# With an exchange down, restarts of gateways used up a credit limit

**Found by** an outside test. The manual had it as a limit.

**How it showed.** With one exchange down and no order ever sent, four orderly restarts held 98% of the firm's limit.

**Cause.** A shard adopted the dead gateway's own list of orders, and freed its budget. But it went on naming that gateway to the lender of credit, which so kept its whole share.

**Fix.** The listed orders are in the shard's sums already. All that is missing is any fill that the gateway reported and the absent exchange has not, so the statement adds those at their charges, and drops the gateway.

**What is left.** A charge does not tell a fill's value. So a gateway with such a fill keeps its share of daily value until the exchange is back. Under a firm's own model it keeps its margin too.
That holds at most the share of each gateway's one incarnation that saw the exchange fail, and later restarts add nothing.

**Test.** `CreditWithAnAbsentExchange.*`.

**Cost.** One look at the shard's accounts for each gateway that dies while an exchange is away.
