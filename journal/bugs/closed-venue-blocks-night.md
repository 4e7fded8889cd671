# A venue that had shut for the night blocked every load

**Found by** an outside test.

**How it showed.** After a scheduled Logout with nothing open, `load` said that the adapter was not in step.

**Cause.** The guard against unbooked trades took any session that was down for a doubt.

**Fix.** Having been in step after the close is enough, if no order rests or the venue logged both sessions out.

**Test.** `Unanswered.AVenueMayShutOnceItWasInStepAfterTheClose`, `VenueSession.KnowsALogoutFromABreak`.

**Cost.** A trade that the venue makes after that counts as later than the statement.
