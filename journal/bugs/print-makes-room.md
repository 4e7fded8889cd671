# A bad print made room in five more ways

**Found by** a review, and outside tests.

**How it showed** A print against a short made a false deficit, whose slack took margin to 708% of equity. A low print freed the room of a dead
gateway's offers. Small fills added up, 1% for each run, to 40% of false equity. Options that were sold during a print went on counting as a hedge.
And once a leader had changed, or any account had traded at the print, its gain hid a loss on other fills.

**Cause** Doubts were applied only to what had gained since the account's run, and only by the leader that saw the jump.

**Fix** `BelievedRoom` works out the whole room again with each lone jump undone, and with all of them, for all holdings and adopted orders. An order
must fit those rooms too, or not deepen their own deficits. A trade at a print no longer vouches for it. Leaders journal what they believe, and a
successor starts from that. A price that an operator has stated, as at a split, is believed when it comes.

**Test** `BadPrint.AFalseDeficitLendsNoMoreSlackThanThereIs`, `SmallGainsDoNotAddUpOverRuns`, `ADeadGatewaysOfferStaysChargedAtALowPrint` and
`OptionsThatAreSoldAtAPrintHedgeNoMore`; `DoubtedFills.AGainHidesNoLossThroughAFailover` and `NorIfAnotherAccountHasTradedAtThePrint`.

**Cost** For `gain_wait` after a real jump of one name, its holders have the lesser of both rooms, or in deficit may be held to reduce-only orders.
Each fill in it costs a valuation. There is a new record, `BeliefsNoted`, and a checkpoint has 4 more bytes for each instrument. Speed was not measured.
