# An adapter's restart at night blocked the load

**Found by** an outside test.

**How it showed.** With one good-till-cancelled order, the adapter was restarted after the venue's Logout. Each `load` and `split` was refused until the morning.

**Cause.** A start asks about every open order, and any open question was a doubt.

**Fix.** Once the venue has shut in good order, only an unanswered order, amend or cancel is, or a missing fill. A trade that comes later all the same is [held](load-doubles-late-trade.md).

**Test.** `Unanswered.ARestartAfterTheVenuesLogoutHoldsUpNoNight`.

**Cost.** None.
