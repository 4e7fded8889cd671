# A venue that began its day ahead of `reset_at` stopped the firm

**Found by** an outside test.

**How it showed.** The venue logged out and started from 1, two seconds early. Nothing had traded, but the reset was held as a loss.

**Cause.** The adapter went on calling with the old numbers. The venue numbered three messages for each call, which looked like messages that were missed.

**Fix.** A session that was logged out in step, and gets a Logon numbered 1 within five minutes before its `reset_at`, resets at its next call.
A first fix did so at any hour, and silently lost the trades of a venue's restart at noon. Before it refuses a Logon that a reset is to follow, a drop copy now
reads on for 0.25 s. A trade that comes then is booked, and makes the reset a loss, as more may be queued. News or a market's status there is no loss.

That left a venue that resets weekly, at no daily hour, refused for good. Now that [every reset is a gap](../proving-the-drop-copy.md), a Logon numbered 1, or a low one after
the venue's Logout, is followed at any hour. `reset_at` also takes a weekday.

**Test.** `DropCopyGaps.AVenueThatBeginsANewWeekIsFollowedWithNoResetTime`, `DropCopyGaps.AndStillIfItRefusesTheFirstReset`,
`DropCopyGaps.ATradeBehindTheFirstLogonOfTheVenuesDayIsTaken`.

**Cost.** It resets once more at `reset_at`.
