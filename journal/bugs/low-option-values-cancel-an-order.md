# A deficit's cancels took one order too many

**Found by** seed 4418.

**How it showed.** After two cancels the account had 4.30 to spare, and a third order was cancelled.

**Cause.** The ledger values options between tangents and chords, a little low. That is right for room, but the ruling used it as proof.

**Fix.** A ruling values them exactly.

**Test.** `Seed.OptionsThatAreValuedLowCancelNoOrder`.

**Cost.** A ruling prices each option of the account that has moved, at a third of a microsecond each.
