# Three losses that FIX hides

**Found by** an outside test. **All are open.**

**How it showed.** A venue gap-fills an outside trade among the heartbeats of a long cut. Or it resets its drop copy while the adapter is off, and wipes one.
Or the trade comes in the 0.25 s between the daily Logout and the Logon that resets.
The trade is not booked, and its account trades on, with a warning, an alert or, in the third case, neither.

**Cause.** In each, the venue sends the same bytes as when nothing has traded. `KnownGaps.AGapFilledTradeAmongHeartbeatsStopsTrading` has the messages of
`DropCopyGaps.TheHeartbeatsOfALongCutAreNoLoss`, and the others' are a Logon numbered 1. An adapter must therefore do the same in both cases: stop the firm after every long cut and every night
off, or after none. Only more from the venue could tell them apart.

**Attempts.** The first was built, and undone. The others were worked through, and not built.

| way | why not |
| --- | --- |
| Stop for both | It [stopped sound firms](false-drop-copy-gaps.md) each morning. |
| Count the heartbeats exactly | A venue stops sending them when it gives up the line, and doesn't say when that was. |
| Log on with HeartBtInt 0, so that there are none | Such a venue may never give up a dead line, and then refuses the next Logon. A longer `heartbeat_s` narrows the window at that same price. |
| Ask for the open orders (`AF`), or about each (`H`) | That finds the fills of our own orders, and is done. An outside order that has filled is in no list, and has no name that we know. |
| Ask for the trades (`AD`) or the positions (`AN`) | Both are optional, and belong to post-trade sessions. Silence or a refusal proves nothing, so the choice above would remain. An answer names trades in other ways than the drop copy, and positions as of a time that we can't place, so it could not be booked without a real venue to try it on. |
| Call again at once after the daily Logout | That narrows the window without closing it, and a venue that still has the last connection refuses the call. |
| Reset within the session | Nothing is queued then, but only by agreement may a venue be sent a second Logon. Others end the session. |
| Compare with the clearer | The next `load` does, and mends the position. |

A venue that insists on a reset at each Logon has the same cause, and gets the other choice: each break stops the firm. Its refusal may carry the very number that
was expected, but that shows only that it numbers nothing while the line is down, and not that nothing traded.

**Test.** `KnownGaps.*`, which are expected to fail.

**Cost.** None.
