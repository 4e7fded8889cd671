# One consent served for a later loss

**Found by** a review.

**How it showed.** A keeper that had taken a consent gave up, with no word, any gateway's journal that it later heard to be lost.

**Cause.** That was meant for a gateway that was down at the consent, and had no end.

**Fix.** It ends once most of that journal's keepers have restarted, as a new loss would take that.

**Test.** `LostDisksOfAGateway.NeedANewConsentEachTime`.

**Cost.** A gateway that returns only after such restarts may need a second consent.
