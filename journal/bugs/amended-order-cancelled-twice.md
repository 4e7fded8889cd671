# `Client` reported an amended order's cancel twice

**Found by** a review.

**How it showed.** With its connection broken, it cancelled an amended order through another gateway, by an earlier token. When the
connection was taken up again, the listener got a second `cancelled`, under the token in force.

**Cause.** [The filter](client-told-cancelled-twice.md) compared tokens, and the two gateways name the order differently.

**Fix.** It compares the tokens that the orders began with, which the client notes at each amend's approval. If the amend's own report comes only after
the first `cancelled`, the second is still passed on: a program that keeps its orders by token would hold the new one open for ever.

**Test.** `BinaryAfterAmends.*`.

**Cost.** In the client, a map entry of about 120 bytes for each of the last 262,144 amends.
