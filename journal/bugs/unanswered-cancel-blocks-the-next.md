# An unanswered cancel of a dead gateway's order held up all later ones

**Found by** a review.

**How it showed.** With one exchange down, a cancel that the others refused, as for a wrong account, had no answer. No later cancel of that token left the gateway, so an order at
a healthy exchange rested on.

**Cause.** A report names only the token. To tell whose it was, the switchboard sent a token's requests one at a time.

**Fix.** Each goes at once. An exchange repeats a token's unit charge without reading it, so a second request goes under a made-up one, and has its own answer.

**Test.** `Switchboards.AnUnansweredCancelOfADeadGatewaysOrderHoldsUpNoOtherAndSharesNoAnswer`.

**Cost.** None.
