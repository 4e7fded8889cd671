# One bad print became buying power

**Found by** an outside test.

**How it showed.** An account of 100,000 was short a share of 622,000. One print of 185 made 700,000 of room.

**Cause.** A run took whatever price stood at its start, and its limit outlived the print.

**Fix.** An account that gains by a jump of over two scan ranges [gets no run](../volatilities-and-bad-prints.md#gains) until the price has lasted for
`gain_wait`, or an operator gives `unrestrict`. Losses count at once.

**Test.** `Jump.ABadPrintIsNoRoomAndItsEndGivesTheLosersTheirsBack`, `Jump.AGainIsRoomOnceItHasLasted`, `Jump.ANewLeaderDoubtsItToo`,
`RevisedJump.AChangeOfContractsLetsNoBadPrintIn`.

**Cost.** A real gain waits too, 60 s by default, and a failover begins the wait again. A gainer that needs a first run is refused meanwhile.
