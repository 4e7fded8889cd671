# A `Client` gave up the cancel of its own order

**Found by** a review.

**How it showed.** An order's account had left the login, and its gateway died. A cancel in the next second or so was refused with `not_permitted`, and the order rested on.

**Cause.** Another gateway knows who sent an order only once the records have answered a Follow of it. The client passed the early refusal on as final.

**Fix.** It asks again while it follows that order and has had no answer about it, for up to 20 s.

**Test.** `Binary.ASenderCancelsThoughItsGatewayHasEndedAndItsAccountHasLeftItsLogin`.

**Cost.** A true refusal of such a cancel comes that much later.
