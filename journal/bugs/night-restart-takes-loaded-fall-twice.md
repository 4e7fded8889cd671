# After a restart in the night, a withdrawal lost a load's fall twice

**Found by** an outside test.

**How it showed.** The feed's last price was 100, and the statement's 95. After a restart with no feed, an account could spare 21,000, and not 43,000.

**Cause.** The new leader had the stated price for its tick, and had inherited a doubt from that to the feed's 100. It took that doubt's gain off a room that never had it.

**Fix.** Until it hears prices, it judges a withdrawal with such a stock at the last tick that was noted, as its predecessor did.

**Test.** `NightWithdrawal.LosesAFallThatTheLoadStatesOnlyOnce`.

**Cost.** None.
