# A cancel through another gateway waited for the order's own

**Found by** a review.

**How it showed.** A `Client` lost its way to a gateway that lived on, and cancelled a partly filled order through another. The cancel acted, but neither the fills nor the end were told.

**Cause.** A cancel's answer waits for the fills before it, and other gateways gave an order's trades only once its incarnation had been reclaimed.

**Fix.** The answer says how many lots were open, and so how many have filled. The client now asks any gateway for the trades so far, and tells the end once they add up.

**Test.** `Binary.ACancelThroughAnotherGatewayEndsAfterItsFillsThoughTheFirstLivesOutOfReach`.

**Cost.** An order that may have an unanswered amend still waits. Six open lots may then be ten less four, or twelve less six, and only its own gateway or the reclaim says which.
