# An embedded cancel that raced an amend was thrown away

**Found by** an outside test.

**How it showed.** `cancel` returned true, nothing followed, and the order traded.

**Cause.** The agent had already heard how the amend went, and dropped the token that the caller still took to be in
force.

**Fix.** The agent remembers which token each one gave way to, and a cancel follows that chain.

**Test.** `Requests.ACancelUnderTheTokenThatAnAmendReplacedEndsTheOrder` and the test after it.

**Cost.** A table entry for each amend, on the agent's thread. Not measured.
