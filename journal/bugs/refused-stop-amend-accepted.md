# A refused move of a stop was taken as accepted

**Found by** a review, and an outside test.

**How it showed.** The venue held an amend of a stop, answered a status request under the amend's name with the former terms, and then refused. The client was told
Replaced, and the stop was cancelled.

**Cause.** The former terms were known by their exact limit. A collar goes out rounded, StopPx was never read, and an answer that fitted both terms counted as acceptance.

**Fix.** The link passes on StopPx. A report shows the terms that it is nearer to, by stop price and then by limit, and any limit inside a collar can be that collar.
One that fits both accepts the amend only at the third question, when the venue's own answer must have been lost.

**Test.** `Matrices.AStatusAcceptsAMovedStopOnlyIfItShowsThat`, `Matrices.AStatusWithTheNewStopAloneAcceptsIt`,
`Matrices.AStatusThatFitsBothTermsAcceptsAnAmendOnlyInTheEnd`.

**Cost.** An amend of the displayed quantity or last day alone, whose answer is lost, waits 7 s. `Adapter::report` has a second form.
