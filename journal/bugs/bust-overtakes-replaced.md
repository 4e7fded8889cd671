# A bust that overtook an answer cancelled a sound order

**Found by** an outside test.

**How it showed.** The order session lagged behind an amend. The drop copy brought a fill of 40 and its bust. The older Replaced then showed 100 open, and the order was
cancelled as restated. An older status raised a false alert of missing fills. And a correction upwards under an amend's name ended its order at the former quantity.

**Cause.** An answer was taken to know of every bust, but it is only the latest word of its own session. Only a fill could accept an amend.

**Fix.** After a bust or a correction downwards, the order session's figures may still have the undone lots, until they show otherwise or the venue is asked a
second later. What a correction adds accepts an amend as a fill does.

**Test.** `Matrices.AReplacedThatABustHasOvertakenCancelsNothing`, `Matrices.ButBustedLotsThatALaterAnswerStillHasOpenAreCancelled`,
`Matrices.ACorrectionUpwardsAcceptsAnAmendAsAFillDoes`.

**Cost.** One status request for most busts. Lots that a restatement really puts back within that second are cancelled a second later.
