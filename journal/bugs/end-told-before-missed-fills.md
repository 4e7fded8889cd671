# A connection heard `cancelled`, and never the fills before it

**Found by** CI, where `promises` failed now and then with `fill_count`.

**How it showed.** A gateway was cut off and given up. Meanwhile 2 of an order's 4 lots filled, and its binary client cancelled it. That
connection got `cancelled` and no fill. The books were right.

**Cause.** The next incarnation asks each unanswered cancel again, and passed the answer to the old connection. The fills had gone to the old
incarnation's login, which nobody read any more.

**Fix.** The answer says how many lots it ended. The order's own connection gets it only if that is what it knows to be open, with no amend
pending. Otherwise Follow tells the fills and then the end, as for every other order of that incarnation.

Sending the missing fills on the old connection was considered. A client that also follows the order at another gateway, as the protocol tells it to,
would then count them twice.

**Test.** `Switchboards.AnOrdersOwnConnectionHearsOfNoEndThatWouldHideAFillOrAnAmend`.

**Cost.** Such an order's end is heard after the reclaim, and not before.
