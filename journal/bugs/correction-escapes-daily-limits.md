# A trade that was booked by hand used no daily value or locate

**Found by** a review.

**How it showed.** By reading. The manual has `correct` book the trades of a gap, and the account could then trade as much again.

**Cause.** A correction only changed cash and positions.

**Fix.** `correct` marks its command as a trade, unless it has `--uncounted`. A sale counts as short as far as it goes below zero. Old journals have no mark, and keep their meaning.
The first try counted a held fill twice, as the adapter counts one when it is dismissed. The books now keep both sums for each account, instrument and side, and count the greater.
It also counted the undoing of yesterday's trade, whose bust was held, which an outside test showed. A correction for a held bust is not marked.

**Test.** `Night.ATradeByHandUsesTheDaysLimitsOnceThoughItsHeldReportIsDismissed`.

**Cost.** Taking a wrong fill back uses daily value too, unless the operator says `--uncounted`. Checkpoints have the sums.
