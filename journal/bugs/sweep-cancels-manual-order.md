# `venue cancel-orders` cancelled somebody else's order

**Found by** an outside test.

**How it showed.** It ended a manual order named `MANUAL-17`.

**Cause.** It took any six capitals and a number for an adapter's name, as release a579be9's have no check letters.

**Fix.** It cancels only names whose check letters fit. It lists the others of that shape, and fails, until `--letters` names them.

**Test.** `LostBooks.TheirOrdersAreCancelledAndARestoreTradesAgain`.

**Cost.** Orders that a579be9 placed take a second command. While a stranger's order has such a name, the command exits with 1.
