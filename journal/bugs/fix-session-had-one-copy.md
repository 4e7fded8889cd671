# A FIX session had one copy, and missed busts and old trades

**Found by** outside tests.

**How it showed.** After a gateway's machine was lost, its client heard of no fill, could cancel nothing, and could trade a ClOrdID twice. A client that had missed
21,000 Trades had the first thousand gap-filled. A bust after any restart was booked, and never told.

**Cause.** The session was a file on its gateway's disk. It kept the last 20,000 messages, whatever they were. And an earlier incarnation's orders were followed by their
totals in the shard's journal, where a bust was a fill of no order.

**Fix.** [The session is a journal on the keepers](../fix-sessions-on-the-keepers.md). It keeps whatever has not reached the client, and each trade and end for a day.
An adapter names the order of each bust on its drop copy, and the look-up lists an order's trades one by one.

**Test.** `FixTakeover.*`, `FixChaos.*`, `FixLive.AnotherGatewayTakesTheSessionOfAMachineThatIsLost`, `FixMissed.NoTradeIsGapFilledHoweverManyMessagesHaveFollowedIt`,
`FixMissed.EachFillBustAndCorrectionAfterARestartIsToldOnce`, `spec/sessions.pml`.

**Cost.** The keepers take about 2 KB for each FIX order. A day's reports of trades and ends stay in the gateway's memory.
