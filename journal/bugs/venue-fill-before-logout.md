# A trade that came during a Logout was dropped

**Found by** an outside test.

**How it showed.** At `reset_at` the venue sent a trade before it answered the Logout. The reset then made it
impossible to resend, and 7 shares were never booked.

**Cause.** Once it had sent a Logout, the engine took nothing but the answer, as suits an acceptor. And a stopping
adapter didn't wait for that answer.

**Fix.** An initiator takes every message that is in sequence until the answer, and a stopping adapter waits a second
for it.

**Test.** `VenueSession.TakesATradeThatComesBeforeTheAnswerToItsLogout`, `VenueSession.TakesATradeThatComesWhileItStops`.

**Cost.** A stop takes one more round trip to the venue.
