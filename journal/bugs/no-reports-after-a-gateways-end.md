# Binary and embedded clients heard nothing more of an ended gateway's orders

**Found in** the manual, which told them to inquire.

**How it showed.** An order rested on, and filled with no report. An inquiry gave totals, and no bust.

**Cause.** An exchange reports only to the login that sent the order.

**Fix.** Only the client knows what it has heard, and it outlives the gateway. So `lookup::Follower` counts each order's lots and busts there, and asks any gateway
for the rest, which keeps no state for it. An embedded gateway's caller names the orders, since the check may not allocate and its process may be a new one.

**Test.** `Following.*`, `BinaryLive.*`, `Trail.AnEmbeddedGatewayFollowsTheOrdersOfOneThatHasEnded`.

**Cost.** A client keeps about 200 bytes for each open order, and for the last 16,384 that have ended. It asks about 1,024 at a time, so with many orphans a report can be seconds late.
A cancel that comes this way has no cause. C and Python have no `follow` yet, so their embedded gateways get no such reports.
