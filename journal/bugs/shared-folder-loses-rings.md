# A machine removed the rings of another that shared its data folder

**Found by** a review.

**How it showed.** Where [rings are in the data folder](logout-removes-rings.md), any node's start removed those of every other boot. A gateway
on another machine, which crashed after that, had no ring to salvage.

**Cause.** The folder's name had the boot, but not the machine.

**Fix.** It ends with `/etc/machine-id`, and a machine removes only its own.

**Test.** `RingPlace.AMachineLeavesThoseOfAnotherThatSharesItsDataFolder`.

**Cost.** The rings of a machine that never returns stay until someone removes them.
