# A dividend counted twice

**Found by** an outside test.

**How it showed.** A statement had the cash of a dividend of 10, and the price of 90. The feed still had the close of 100, so a holder of 10,000
shares gained 100,000.

**Cause.** The feed's price always won over the statement's.

**Fix.** A load [tells a dividend by its holders' new cash](../false-money-at-night.md#the-choice). The feed's library then replaces the stale close with
the statement's price, until it has had a price further off.

**Test.** `Night.ADividendCountsOnceWhileTheSourceRepeatsItsClose`.

**Cost.** Nobody waits. A real first trade within a quarter of the gap of the old close is replaced too. Speed was not measured.
