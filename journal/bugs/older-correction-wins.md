# An older correction was booked over a newer one

**Found by** [the seeded venue](../seeded-venue.md).

**How it showed.** A fill of 3 was corrected to 2 and then to 1. A reset of the order session lost the first correction, that session brought the second, and the lagging drop copy then
brought both. The position stayed at 2, with no alert.

**Cause.** Each correction was booked when it first came. The second was a repeat by then, so nothing put its terms back.

**Fix.** While the undoing that stands has come only on the order session, a new one on the drop copy is held, unless its TransactTime is later. When the drop copy brings the one that stands,
all that it told before are overruled, and count as booked.

**Test.** `VenueNames.AnOlderCorrectionThatAResetSkippedDoesNotWin`.

**Cost.** The account is stopped for as long as the drop copy lags. At a venue that tells one correction only on the order session and the next only on the drop copy, with no later time, an operator settles it.
