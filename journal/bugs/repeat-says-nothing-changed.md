# A repeat in an outage said that nothing had changed

**Found by** an outside test.

**How it showed.** A deposit exited with 4, and its repeat with 1. The first was booked when the keepers came back, and a script that went by the codes deposited again.

**Cause.** The questions before a command failed as plain errors, whether or not it had been sent before.

**Fix.** A request with an id that meets a silent ledger exits with 4, or gets 504.

**Test.** The console's test of held budget ends with such a deposit.

**Cost.** A first try with an id of one's own gets that answer too.
