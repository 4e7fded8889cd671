# An order that the venue had turned down never ended

**Found by** an outside test.

**How it showed.** A venue answered an order with a BusinessMessageReject, and its cancel with "unknown order". It stayed open, and no night's command
could run.

**Cause.** A Reject or BusinessMessageReject was only logged, and so was a refused cancel.

**Fix.** The session remembers what it sent under each number, so either reject ends what it refuses. "Unknown order", to a status request or to two
cancels in a row, ends the order with an alert. An operator has `venue end`.

**Test.** `Matrices.EveryKindOfRejectEndsWhatItRefuses`, `Matrices.MissingFillsStopTheAccountUntilTheyComeOrAnOperatorEndsTheOrder`.

**Cost.** Speed was not measured.
