# The close of a hedge can pass a credit limit (open)

**Found by** a review.

**How it showed.** An account with a limit of 10,000 sold its puts reduce-only. Its shares then needed 12,000.

**Cause.** A reduce-only order takes no credit, so that a full group can always get out.

**Fix.** None. Two were worked through.

| Not chosen | Why |
| --- | --- |
| Charge a close like any other order. | A full group could close nothing, which is the worse fault. |
| Charge only a close that raises margin. | Only the account's shard knows that, and only shard 0 has the credit. In a spread either leg raises margin, so a full group could never begin to unwind one. |

The rise counts within about a second, and then blocks new orders.

**Test.** `KnownIssueOfRoom.TheCloseOfAHedgePassesNoCreditLimit`, which is expected to fail.

**Cost.** None.
