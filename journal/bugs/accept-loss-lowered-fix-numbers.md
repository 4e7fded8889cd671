# After `accept-loss`, a FIX gateway used its numbers again

**Found by** an outside test.

**How it showed.** A gateway had crashed in the stretch that was given up. Its next Logon had 10,001 where the client expected 10,015, and an engine hangs up on that.

**Cause.** A successor starts above the numbers that the journal has reserved, and the later reservations were lost.

**Fix.** A session that follows a loss skips 10,000,000 more. One of which nothing is left does so only if its client's Logon is past 1, as it may be new.

**Test.** `FixTakeover.NoNumberIsUsedAgainAfterALoss`.

**Cost.** One large gap fill. A larger jump would soon pass the 31 bits that many engines have, so a session that sent more in the lost stretch still needs a reset.
