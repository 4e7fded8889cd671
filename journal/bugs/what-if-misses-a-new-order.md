# `what-if` left out an order that had just been approved

**Found by** CI.

**How it showed.** A test placed an order and asked at once, and the room was that of an account with no orders. The test was then made to ask again.

**Cause.** The agent answered from its open orders, and the approval was still in the ring.

**Fix.** A question about an account's open orders waits until the agent has read the ring as far as it was when the question came. That holds for `account` too.

**Test.** `Busy.AListOfOpenOrdersHasAllThatWereApprovedBeforeItWasAskedFor`. The first test asks only once again.

**Cost.** Such a reply takes one more turn.
