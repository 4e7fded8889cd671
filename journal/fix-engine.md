# QuickFIX or our own FIX layer

## The problem

An order must be answered in 50 us from socket to socket. QuickFIX has a session layer that many engines
have been tested against, but it builds each message as a list of strings, and its usual store makes
several system calls for each. The rule was to keep it unless it measured too slow.

Two things ruled out using it whole. Its acceptor can't be given a listen address, and it runs its own
thread, while the check must be called from one thread that also serves the binary protocol. So we drive
`FIX::Session` from our own sockets.

## Measurements

A shared 32-core AMD EPYC virtual machine, with a load average of 28 to 82 from other work.

At `4b40c14`, `build/fix_store FOLDER` timed the session alone: one NewOrderSingle in, one Pending New out. Three runs
of 100,000:

| store | p50, us | p99, us | after a killed process |
| --- | --- | --- | --- |
| QuickFIX's MemoryStore | 3.6 to 6.1 | 6.0 to 9.7 | nothing is left |
| QuickFIX's FileStore | 15.4 to 15.5 | 29 to 40 | messages and sequence numbers |
| our mapped log | 3.5 to 6.0 | 9.9 to 12.0 | those and the orders, as of one moment |

`build/ways_in` times the whole path against a live cluster, with a spinning gateway. Four runs:

| | p50, us | p99, us | over 50 us |
| --- | --- | --- | --- |
| bare TCP echo | 8.7 to 17.1 | 14 to 67 | 0.05 to 2.9% |
| binary protocol | 13.5 to 16.2 | 36 to 284 | 0.5 to 3.0% |
| FIX | 21.0 to 36.5 | 65 to 142 | 2.8 to 14.1% |

## The first choice

QuickFIX stayed. Its median is inside 50 us in every run. Its p99 is not, but on this machine a bare
echo's was over too in two runs of four, and the engine itself accounts for about 6 us. A hand-written
layer could save at most that, and would have to get resends, gap fills and resets right again. We did not
build one then.

The store is ours, for two reasons. FileStore adds about 10 us at the median and 20 to 30 at p99. More
important, the gateway must also store which cluster id each ClOrdID got, *before* the check. With that in a
second file, a crash between the two writes could leave a fill counted but never reported, or reported
twice. One log with one commit point has no such gap.

Framing is ours too: QuickFIX's parser buffers whatever length a stranger announces.

## The second choice

Speed was the wrong test. Release `4b40c14` had faults that all lay inside `FIX::Session` (Debian's 1.15.1):

| fault | cause | what working around it would take |
| --- | --- | --- |
| 6 of 12 midnights reset a busy session | it compares two readings of the wall clock by date | a session time that never ends, which it can't express |
| one client's resends took another's median answer from 0.38 to 56 ms | a resend is one call | answering ResendRequests ourselves |
| a data field with a separator, or a Logon with a group, left the session stuck | its parser needs a dictionary, and Debian ships none | our own parser |
| malformed messages got no Reject | the same | a copied dictionary, which would also refuse requests that the manual allows |
| heartbeats and timeouts follow the wall clock (read in its headers) | it reads the clock itself | our own timers |

With all of those ours, the library would have kept only the counting of sequence numbers, at the price of
parsing each message twice. So the session layer is now our own: about 1,000 lines with framing and
validation, on elapsed time, in steps of one message.

| | QuickFIX | ours |
| --- | --- | --- |
| another client's median answer during endless resends, ms | 56 | 0.37 (0.55 without them) |
| midnights that reset a busy session | 6 of 12 | 0 of 12 |
| an order in and its Pending New out, with our store: p50, us | 3.4 to 5.6 | 1.8 to 2.8 |

The last row is three runs each of 100,000, taking turns, at a load average of 94. The cost is that the session
rules are ours to get right. `tests/frontend/fix_session_test.cpp` follows the standard's test cases. QuickFIX
and jspurefix remain in the tests as clients, and QuickFIX validates what we send.

We also played the 59 FIX 4.4 acceptance scripts from Debian's source of QuickFIX 1.15.1 against a live gateway. The player
put in our names and password, took our reply to an order for the scripts' echo of it, allowed a Text on a Logout, and compared
every other field but times and lengths. One of the 57 that apply failed, on the Text of the Reject for a stale SendingTime.
That now has FIX's own words. Allowing a Text was a mistake: three scripts want a Logout with none after such a Reject, so our own
words now go only to the log.

A ClOrdID's day was measured by the wall clock too, so a step of 25 hours forgot every closed order. The store
now counts only elapsed time. It can't count across a reboot, and errs towards remembering: the worst case is a
reused ClOrdID that is rejected, not an order that trades twice.

## The tail

With nothing else running, FIX's p99 was still about three times the echo's. Timers around each step of the
gateway's loop put the engine's median at 8.5 us for an order, so the tail was elsewhere. We changed three
things in turn:

1. **Page faults in the log.** `perf` gave faults 4% of the thread, or 8 us an order, much of it in ext4. Another
   thread now touches the file ahead of need. We expected that to be the answer. Alone, it changed nothing
   that we could measure.
2. **Bursts.** One acknowledgement releases the New of every order that it covers, at 3 us each, and the next
   order waited for all of them. They now go one to a turn of the loop, between looks at the sockets.
3. **Page faults in the heap.** 15,000 orders still took 3,400: 2,500 for the tickets, which are kept for a
   day, and 900 in a table that was reserved but never touched. A spinning gateway now warms its heap.

`build/ways_in CLUSTER 1 FIX`, with builds taking turns on the same machine:

| | runs | p99, us | over 50 us | the echo's, in the same runs |
| --- | --- | --- | --- | --- |
| before | 5 | 82 to 142 | 4.9 to 15.1% | 0.2 to 0.8% |
| with 1 | 1 | 85 | 5.6% | 0.9% |
| with 1 and 2 | 1 | 92 | 6.5% | 1.5% |
| with all three | 3 | 70 to 119 | 2.3 to 7.2% | 0.1 to 1.1% |

We left out the runs in which the echo's own p99 was over 180 us. The gain is small beside the
host's noise, and no single step stands clear of it. The p99 is still usually over 50 us.

## What went wrong

- The first version read the store before it listened on either port. With a 285 MB file the gateway took
  1.8 s to trade again, for binary clients too. The store now loads on another thread.
- Without spinning, the median was 63 to 65 us for FIX and 45 to 53 us for the binary protocol. Waking the
  gateway costs more than the engine does.
