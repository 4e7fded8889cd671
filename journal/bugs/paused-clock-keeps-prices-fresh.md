# After a pause of its machine, a node took old prices for fresh

**Found by** the simulator.

**How it showed.** A gateway's clock stood still, and later it was cut from the relays. It approved at prices half a second old.

**Cause.** A follower puts proofs of age on its own clock by its best ping so far. After the pause, that ping made every proof seem newer by the
pause's length.

**Fix.** A proof that seems to come from the future makes it [compare the clocks again](../price-freshness.md#a-clock-that-stood-still).

**Test.** `Prices.AClockThatOnceStoodStillKeepsNoPriceFreshForLonger`.

**Cost.** Not measured.
