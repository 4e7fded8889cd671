# The folder of `archive` lacks a cancel that comes between its gateway's end and the reclaim (open)

**Found by** a review.

**How it shows.** The order has its approval in the folder, and no end. A bust of an ended gateway's fill has no row either. The books are right.

**Cause.** Until it closes the login, an exchange tells only the gateway of a cancel, so no journal has it. A shard has a bust as a fill with no token.

**Why there is no fix.** The exchange would have to add those cancels to its drop copy. One that replays its inputs would then number its events otherwise than
the ledgers have them, unless the replay kept both ways. Copying every fill with no token would repeat the busts that gateways did record. `export fills` has every bust.

**Test.** Expected to fail: `Trail.TheArchiveFolderHasACancelFromBeforeTheReclaim`.
