# Cancels under two tokens ended an order twice

**Found by** an outside test.

**How it showed.** A restarted program followed an amended order, and at once cancelled it under each token. It was told `cancelled` twice, each time for all of its lots.

**Cause.** Each cancel has its own answer, and a second end was dropped only once the records had spoken of the order.

**Fix.** It is dropped whenever it comes through another incarnation.

**Test.** `Following.CancelsUnderTwoTokensEndAnOrderOnce`.

**Cost.** None.
