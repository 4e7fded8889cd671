# A settled dvp trade hid a dividend

**Found by:** an outside test.

**How it showed:** A holder's equity was 1,040,000 and not 1,000,000, with no CHECK line. Three settled
accounts among four holders made an ordinary night need `--confirm`.

**Cause:** Accounts whose equity and shares mean nothing overnight still voted on dividends, splits, renames
and whether the file was whole.

**Fix:** They have no vote. For a rename they count only in its favour, since shares that they still have do
show one.
They also show a split of a stock that nobody else holds, which the first try missed.

**Test:** `Night.AnAccountThatSettlesAgainstPaymentIsNoWitness`, `Night.SuchAnAccountShowsASplitThatNobodyElseCan`.

**Cost:** None.
