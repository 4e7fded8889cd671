# A close that was mended in the morning counted for the next night

**Found by** a review.

**How it showed.** By reading, and then in the books alone. A doubted close whose price came back after `open-day` was noted
again. That evening no closes were noted, so options would expire at the prices of the night before.

**Cause.** Any noting of closes marked them as the present night's, and only `open-day` cleared the mark.

**Fix.** Closing an open day clears it too.

**Test.** `StaleCloses.ACloseThatIsMendedOnAnOpenDayIsNotTheNextNights`.

**Cost.** None.
