# A new incarnation dropped the cancels that were waiting

**Found by** an outside test.

**How it showed.** Cancels that a cut-off gateway had taken were neither carried out nor refused. So was a FIX order's
cancel for its ExpireTime.

**Cause.** They waited in the router and the switchboard, and both began afresh.

**Fix.** The next incarnation sends them under its own login. A process that stops leaves them in its ring for the next.
A mass cancel is not carried over, as it would take later orders; its caller is told to ask again.

**Test.** `Requests.ACancelThatWaitsForItsExchangeOutlivesItsIncarnation`, `Requests.AndAProcessThatStopsInGoodOrder`,
`FixCancels.AnExpiryThatWaitsIsNotLostWithItsIncarnation`.

**Cost.** None.
