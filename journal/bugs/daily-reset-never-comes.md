# The daily reset never came if the venue hung up on the old numbers

**Found by** an outside test.

**How it showed.** After a missed `reset_at`, 24 Logons in a row were dropped without a word, and none asked for a
reset.

**Cause.** Only a message counted as a refusal of the old numbers.

**Fix.** So does each third unanswered Logon.

**Test.** `VenueSession.ResetsIfTheVenueKeepsHangingUpOnTheOldNumbers`.

**Cost.** A venue that comes back just for that attempt loses what it kept, with an alert.
