# Other cash in a statement hid a dividend

**Found by** an outside test.

**How it showed.** An account was paid 30,000 on a long and charged 20,000 on a short, and neither dividend was found: 500,000 read 510,000 until the
stocks traded. So it was when one of two holders had ten shares and a fee.

**Cause.** Each stock was tried alone against its holders' whole new cash, and a small holder's vote was as good as a large one's.

**Fix.** The falls that are left are then tried together, and judged in money. Those that explain nothing are dropped, and the others count if at most a
fifth of their holders' new cash remains.

**Test.** `Night.OtherCashHidesNoDividend`.

**Cost.** Cash that happens to fit a fall that closely is taken for a dividend. The equity is then the statement's, at the statement's price.
