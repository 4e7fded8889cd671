# An amend that the venue took was told as rejected

**Found by** a review of a recorded run, in which about 40 amends were. That record was not kept, so it is not proved that all had this cause.

**How it showed.** The venue took an amend, and its gateway died with the report. The order was cancelled or expired, with no fill on the new terms, before the gateway's login was closed. The client heard that the amend was rejected, and then of the end of the former quantity.

**Cause.** After a gateway's end, an amend counted as taken only if something rested or had traded under its token. A FIX gateway also ignored the word that it had rested and ended since.

**Fix.** An adapter puts each amend that its venue takes on the shard's drop copy, and both kinds of client go by that.

At a simulated exchange a record of each amend would cost the ledgers too much at full load. So it records, as it closes a login, only those whose answers the gateway has not confirmed.

**Still open** there if the gateway confirmed the answer, and died before its client had it. The fills and the position are right.

**Test.** `AnAmendWhoseAnswerItsGatewayNeverConfirmedIsOnRecordAtTheClose`, `VenueNames.OneThatIsTakenInTimeIsOnRecordToo`, `Inquests.AnAmendThatTheVenueTookInTimeWasInForceThoughItsOrderHasEnded`, `Fix.AReplacementThatTookEffectIsToldThoughItsOrderEndedBeforeTheRestart`.

**Cost.** One more event in the shard's journal for each amend at a real venue.
