# Orders saw less doubt than holdings did

**Found by** an outside test, on real processes.

**How it showed.** A bid that needed 29,600 at the true 80 held 13,200 once 110 printed. With two feeds at 100 and 78, bids were charged only at 100. An option's price under parity took up to 500 ms to count.
And a restart stopped an account that had traded on a rise of one to two scan ranges.

**Cause.** The agent marked open orders at the print, and gateways were not told that a span was a dispute. Holders of a new discount were found only at their turn.
Adopted orders were doubted from one scan range, and a gateway's from two.

**Fix.** The agent uses the check's quote, and marks a name's orders at once when its jump or dispute begins or widens. What they hold for the doubt proves nothing. Adopted orders follow the same rule.
The search for a discount's holders is not paced.

**Test.** `DoubtedOrder.IsFreedByNoJump`.

**Cost.** Resting orders hold more in jumps and disputes.
