# A split on an expiry night let an option in the money lapse

**Found by** an outside test.

**How it showed.** A call closed its last day 0.05 in the money. After `split X 10:1` and `open-day` it lapsed.

**Cause.** The cent that an exercise needs was measured in the new shares.

**Fix.** `open-day` marks the settlement of a stock that was split that night, and its options are exercised if they are in the money at all. Closes and
strikes are in whole cents, so that comes to the same.

**Test.** `Days.OptionsThatExpireOnTheNightOfASplitAreSettledInNewShares`.

**Cost.** The mark is in a settlement's padding, which older journals have as zero.
