# A stream ended at `secret finish`, and some commands blamed silence for their key

**Found by** an outside test.

**How it showed.** A running `stream` stalled for 15 s and exited with "too few keepers or archivers answer". With a gateway's key, `trim` said the same of the keepers, and `venue list` that the adapter did not answer.

**Cause.** The stream read its key once, from the former secret, and nobody restarts it as a node. None of the three looked at why it got no answer.

**Fix.** A stream that the keepers refuse says so after a second. If its machine has a key from another secret by then, it opens again at its last cursor. The other two add to a failure that their key allows no command.

**Test.** `Commands.AStreamOutlivesTheSecretThatItBeganWith`, `AnEmbeddedGatewayTradesWithOnlyItsOwnKeyUntilThatIsRevoked`.

**Cost.** None.
