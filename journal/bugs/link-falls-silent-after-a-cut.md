# After a short cut, a node never sent to one peer again

**Found by** an outside test.

**How it showed.** After one cut in about a hundred, a gateway refused every order with `lease_expired` until it was restarted. Its connections to one
ledger were open, and carried nothing. Any two nodes could be hit.

**Cause.** When a stalled connection failed in a send, a spare took its place, and the peer was put on the list of those with output. That list was
being walked, and was then cleared, but the peer stayed marked as being on it. This came in with [the resending after a cut](short-cut-ends-gateway.md).

**Fix.** The walk takes in what is added meanwhile.

**Test.** `LoopTest.GoesOnOverASpareWhenAStalledConnectionFailsInASend`.

**Cost.** None.
