# The daily reset threw away fills, or the adapter's numbers

**Found by** an outside test.

**How it showed.** An adapter that was down across `reset_at` lost 1,500 shares. One whose clock was wrong for 3 s could
never log on again.

**Cause.** It reset at the first Logon after that time, and forgot its numbers before the venue had agreed.

**Fix.** It gets in step under the old numbers first, unless the venue refuses those, and keeps them until the venue
answers the reset with a Logon.

**Test.** `VenueSession.CollectsWhatItMissedBeforeItsDailyReset`,
`VenueSession.KeepsItsNumbersUntilTheVenueAgreesToAReset`, `VenueSession.ResetsIfTheVenueHasStartedTheDayByItself`.

**Cost.** One more Logon after such an absence.
