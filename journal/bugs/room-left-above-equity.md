# A blocked client was told of room that its open orders had taken

**Found by** an outside test.

**How it showed.** An account of 100,000 had an open bid that held 60,000. A block said that 100,000 was left.

**Cause.** The figure was the shard's advice, which leads the room on purpose and leaves open orders out.

**Fix.** Each budget carries the account's spare, and [the gateway adds its own part](../risk-desk-figures.md#denials) as it is at that moment.
[A later bug](room-left-too-low.md) made that figure too low.

**Test.** `Floor.ABlockedClientIsToldTheRoomThatOpenOrdersOnAnyGatewayHaveLeft`, `Splitting.AGatewayThatWasSilentDuringAnOrderElsewhereLearnsTheRoom`,
`Splitting.OneOfManyGatewaysLearnsTheRoomOnceItHasBlockedAnOrder`.

**Cost.** Other gateways' orders show a moment late, as a block asks no ledger. Speed was not measured.
