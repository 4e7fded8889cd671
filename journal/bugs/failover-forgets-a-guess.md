# A new leader forgot what a halted holding had lost

**Found by** an outside test.

**How it showed** A stock fell 10% and halted, and then its sector fell 10%. Its holder was [rightly refused](silent-holding-keeps-its-price.md), until
the leader restarted.

**Cause** Where the market stood at a name's last tick was only in memory. A successor took the name's own fall for having followed the market.

**Fix** Leaders journal their guesses, each with the price that it is for. A successor starts from those whose price still stands.

**Test** `QuietNames.WhatAHaltedHoldingHasLostOutlastsItsLeader`.

**Cost** A new record, `GuessesNoted`: 16 bytes whenever a guess changes by a twentieth of a scan range.
