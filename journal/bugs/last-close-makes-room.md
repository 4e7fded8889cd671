# The manual told a restarted feed that the last close will do

**Found by** an outside test.

**How it showed.** At midday that handed out the room that a fall had taken.

**Cause.** The advice was wrong. Headroom can't tell an old price from a rise of the same size.

**Fix.** The feed's duties now ask for the present price, and say what an older one costs. No code changed.

**Test.** None: it is a change of the manual.

**Cost.** None.
