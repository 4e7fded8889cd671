# An account that a cap leaves just full is refused, and never blocked (open)

**Found by** the simulator. It can't overspend, and a cap is only the easiest way to it.

**How it shows.** A cap leaves exactly the room that the holdings and open orders take. The account's orders then get `recalled` until one of those ends or a price moves.
A sale of the holding passes.

**Cause.** Charges round up, so the gateways hold a cent more than the room, and the account is stopped. The scenario that is full is no probe, and the exchanges' lists
prove no excess, so nothing may be blocked.

**Tried.** [Earmarks](uneven-sales.md) and [weight for debts](loan-of-slack-collapses.md) mended the other debts. Nothing was built for this one.

**Test.** `KnownIssuesCaps.AnAccountThatACapLeavesJustFullIsNotRecalledForEver`, which is expected to fail.
