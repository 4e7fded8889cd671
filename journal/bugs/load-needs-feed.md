# A load was refused while the feed was off

**Found by** an outside test.

**How it showed** At night, with the market's source off, `load` waited for its timeout and failed with "the ledger's prices are stale".

**Cause** The ledger gave a plan no prices unless they were fresh, though a statement states every price that it needs.

**Fix** The ledger always gives its last prices and the closes, and says whether they are fresh. A load compares with the closes where it has heard
nothing.

**Test** `Closes.ALoadNeedsNoFeed` in `tests/days`.

**Cost** None.
