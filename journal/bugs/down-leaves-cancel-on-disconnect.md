# A gateway that stopped left its cancel-on-disconnect orders

**Found by** an outside test.

**How it showed.** After `down` they rested at the venue.

**Cause.** Closing the connections queued the cancels, but nothing sent them any more.

**Fix.** They are sent, and the gateway waits up to a second for the exchanges to confirm them.

**Test.** `Embedding.AGatewayThatStopsCancelsWhatWasToGoWithItsConnections`.

**Cost.** A stop takes a second longer while requests wait for an exchange that is away.
