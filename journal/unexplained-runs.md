# Faults that were seen once, and not again

Outside tests saw each on real processes, on a host with two to four times more work than cores. None is traced, and none has a test.

| What was seen | What was tried |
| --- | --- |
| At 51a276c, after 52 faults, a binary connection had not been told of six ends, three orders' fills and an amend's answer. Its gateway may have stayed given up for over 30 s. The record was deleted unread. | Twenty more runs did not repeat it. One had a like gap, because the test had revoked that login. |
| At 66ae897, a `Client` program with `follows_homes` ended in mid-flow, by a signal and with no output. | The kernel logged no fault. Ten other runs were sound. |
| At 66ae897, a sound reduce-only order was cancelled after an adapter's outage, a `correct`, an outside sale and a ledger that started 4 s late. | Nothing. |
| At fdefac1, after many faults, quiet names were estimated about 2.8% higher while their market stood still. A short had 1,142 too little room. | A smaller cluster had none in 46 faults. A [restarted feed](bugs/restarts-lose-or-invent-estimates.md) can do this. |

With six copies of `ASplitLeavesLimitsAsTheyWereAndWaitsForTheFeed` on two such cores, an account stayed `recalled` for 30 s, as it does at 1fbdca7. Risk runs have the lowest priority, and [got no time](bugs/starved-runs-keep-an-account-stopped.md).

## At a load of about 100, on 339d8c8f

`tests/promises` failed once: with no fault under way, a gateway declined 51 FIX orders for half a second, as if it had lost its keepers, and rejected one. A build had just begun on the same disk. The test passed on the quiet machine. Two browser tests under the thread sanitizer, and three upgrade tests under the address sanitizer, also timed out under such load and passed with less. None was traced.
