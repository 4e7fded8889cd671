# A binary cancel that crossed an amend was refused

**Found by** an outside test.

**How it showed.** Half of the cancels sent within 4 ms of an amend got `invalid_order`, and their orders rested on.

**Cause.** The switchboard forgot a token as soon as the report of its amend had passed, which is before the client has read that.

**Fix.** It follows a token to the one in force, as the gateway's agent does.

**Test.** `Switchboards.ACancelUnderATokenThatAmendsHaveLeftBehindEndsTheOrder`.

**Cost.** About 5 MiB, for the last 131,072 amends.
