# A blocked client was told too little room

**Found by** CI, where `Floor.ABlockedClientIsToldTheRoomThatOpenOrdersOnAnyGatewayHaveLeft` failed now and then.

**How it showed.** A client was told of 609,558 where over 615,075 was left. The figure is promised as an upper bound.

**Cause.** After a move, a gateway sets aside up to a quarter of its free budget so that it need not mark open orders at each tick. It gives
that up as soon as an order needs it, but both it and the ledger counted it as spent. Whether the wandering feed had moved far enough
within the test was chance. Small releases, which wait before they are put on the board, were missing from the figure too.

**Fix.** A usage report says how much of the use is only reserved, and the ledger adds that to the room that it tells. The agent
publishes its own reserve and waiting releases beside the free budget, and marks the figure unknown while money is between the two.

**Test.** `Splitting.WhatGatewaysReserveForFurtherMovesIsStillToldAsRoom` (it was told 694M of 760M) and
`Splitting.ASmallReleaseIsToldAsRoomAtOnce`. The live test is unchanged.

**Cost.** 8 bytes in each usage report, 12 for each account in a gateway, and one store for each account that an agent's turn settles. The check
reads nothing more. The time is not measured by itself.
