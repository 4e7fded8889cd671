# A withdrawal that was rejected was booked all the same

**Found by** an outside test.

**How it showed.** Over a round trip of 200 ms, `withdraw` exited with 1 and "try again", as the feed had stalled for a moment. The cash was gone, and trying again took it twice.

**Cause.** A tool repeats its request until an answer comes. The leader judged each copy afresh, so it rejected the first and carried out the second. The tool reported the first.

**Fix.** All copies of one request carry the same number. A rejection is journalled under that number before it is told, and any leader gives later copies the same answer.
An operator who gives the command again, also with the same id, makes a new request.

A memory in the leader alone would not do: its successor could take a late copy, and a deposed leader could reject what its successor had booked.

**Test.** `Commanding.ACopyOfARejectedRequestIsRejectedByEveryLeader`.

**Cost.** A rejection waits for a save, so while nothing can be saved its outcome is told as unknown. Shards have one more record, and remember 1,024 rejections.
