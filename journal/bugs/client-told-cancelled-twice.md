# `Client` reported one cancel twice

**Found by** an outside test.

**How it showed.** Its connection to a gateway broke, and it cancelled an order through another. When the first connection was taken up again, the listener got a second `cancelled`.

**Cause.** The order's own gateway repeats the reports that a break swallowed, and the client had forgotten the cancel at its first answer.

**Fix.** It remembers the tokens that it has cancelled through another gateway, and passes on only the first `cancelled` for each.

**Test.** `Binary.ACancelThroughAnotherGatewayIsReportedOnceThoughTheFirstComesBack`.

**Cost.** About 100 bytes for each of the last 262,144 such cancels.
