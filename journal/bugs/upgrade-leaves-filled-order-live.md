# An order that a579be9 took for filled stayed live after the upgrade

**Found by** an outside test.

**How it showed.** Under a579be9, an order for 10 had 4 lots busted, was amended, and filled 9. Its client was told Filled. After the upgrade the
venue listed it with 1 lot open, and it rested on with no charge and no alert.

**Cause.** That release [put busted lots back with an amend](busted-lots-rest-uncharged.md), and ended the order by its own count. The new adapter took
the status for one that a fill had overtaken, as it showed no more than the books' 13 lots. Those books [don't count undone lots](upgrade-forgets-bust.md).

**Fix.** An ended order of that release is cancelled, with an alert, whenever a status shows it open.

**Test.** `FirstBooksWithBusts.AnOrderThatEndedByTheirCountIsCancelledIfTheVenueHasItOpen`.

**Cost.** If such an order's last fill does overtake its status, there is a needless alert, and its account is stopped until the venue answers the cancel.
With `ask_for_open_orders = false` no status comes, so the venue's open orders must be compared by hand after the upgrade.
