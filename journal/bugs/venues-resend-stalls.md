# A private tag or a cap on resends held up a venue's session

**Found by** a review.

**How it showed.** A gap fill with a tag of the venue's own was rejected, so the session got past one number in place of all. A venue that resends only so many messages for each request cost 36 s for each part. Fills waited meanwhile.

**Cause.** The adapter judged a venue as the gateway judges a client, and asked again only after a heartbeat's time with no progress.

**Fix.** It ignores unknown and misplaced tags in a venue's session messages. Once a resend has begun and then pauses for a second, it asks for the rest.

**Test.** `VenueSession.TakesAGapFillThatHasAPrivateTag`, `VenueSession.SoonAsksForTheRestOfAResendThatTheVenueHasCutShort`.

**Cost.** A venue that pauses for a second in a resend sends its rest twice.
