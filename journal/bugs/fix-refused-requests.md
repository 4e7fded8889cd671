# A rejected replace acted when it was repeated, and refusals used up the 255

**Found by** an outside test.

**How it showed.** A replace was rejected behind a pending one, and its PossResend took effect. An order that had been refused 255 replaces could never be replaced.

**Cause.** Only a refusal by the check kept its ClOrdID, and the limit counted ClOrdIDs.

**Fix.** Every rejected replace, cancel and mass cancel keeps its ClOrdID, and the limit counts versions. Beyond 64, a refused ClOrdID gets a ticket of its
own that points to the order, so no ticket grows without bound. That pointer is an optional last field of the record.

**Test.** `FixRequests.OneThatWasRefusedDoesNotActWhenItIsRepeated`, `FixRequests.RefusedReplacesUseNothingUpAndAreAllRemembered`.

**Cost.** A client that retries a rejected request must use a new ClOrdID.
