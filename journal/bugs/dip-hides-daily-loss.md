# Lots that were bought after a fall hid a daily loss

**Found by** an outside test.

**How it showed.** A stock really fell from 100 to 92, and an account bought 20,000 there. It then lost 80,000 in another name under a limit of 50,000, and showed no loss.

**Cause.** A long counts at the high end of its doubt, so that a bad print makes no loss. For lots that had cost 92, that was a gain of 8 each.

**Fix.** The watch keeps the net lots that have traded during a doubt, and their average cost. In the believed loss they count at that cost, or at the price that shows if that is better. The loss that latches is still the best case.

**Test.** `DailyLoss.IsNotHiddenByLotsThatAreBoughtAfterAFall`, `IsNotHiddenByLotsThatAreSoldShortAfterARise`.

**Cost.** Two numbers for each holding in the leader's memory. A new leader lacks them, so until that doubt ends such lots count as before. Taking them from the last run was dropped, as lots that were bought just before a false print would then make a loss.
`KnownIssueIsNotHiddenFromANewLeaderByLotsThatWereBoughtAfterAFall` is expected to fail.
