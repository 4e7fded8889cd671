# The folder of `archive` lacked a cancel that came between its gateway's end and the reclaim

**Found by** a review.

**How it showed.** The order had its approval in the folder, and no end. A bust of an ended gateway's fill had no row either. The books were right.

**Cause.** Until it closes the login, an exchange tells only the gateway of a cancel, so no journal has it. A shard had a bust only as a fill with no token.

**Fix.** Adding those cancels to the drop copy would renumber an exchange's replayed events, and miss the ones that a gateway heard and never saved. But they
can be worked out, also from old journals: an order with no end in its gateway's journal, that has not filled and is not in the exchange's list, has ended.
An adapter now names the token of a bust in its drop copy, and those that the gateway didn't record get their rows.

**Test.** `Trail.TheArchiveFolderHasACancelFromBeforeTheReclaim`.

**Cost.** Such a row has the reclaim's time and no cause. An order that was rejected then, or never arrived, shows as cancelled too.
