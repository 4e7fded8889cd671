# Telling a quiet feed from a dead one

A gateway must stop approving when its prices are old. The time since the last price says nothing: a
quiet market sends none, and a message that sat in a queue for a second looks new when it arrives.
Heartbeats from the relay have the second flaw too, and timestamps need clocks that agree.

So freshness is proved as leases are. The subscriber sends a ping with its own clock reading, and the
relay echoes it with the age of its own last echo from the feed. The echo carries the relay's message
count, so it proves nothing to a subscriber that lost a message. Nothing is kept for resending: a
subscriber that is out of step asks for a snapshot. Both hops use the same two classes. [Places in the feed](price-traffic.md) have since
replaced the message counts, and the figures below are from before that.

## Conflation

`experiments/price_traffic` plays a calm random walk of 500,000 ticks/s on simulated time, and counts
what one subscriber gets from two relays:

| | messages/s | kB/s, 200 names | kB/s, 2,000 names |
| --- | --- | --- | --- |
| the feed's own batches, unconflated | 4,079 | 16,149 | 16,155 |
| conflated, with small moves waiting 5 ms | 479 | 671 | 974 |

Applying the conflated stream costs the subscriber 0.13 to 0.23 ms of CPU a second, before sockets.
A noisier feed gains less: if some name moves 0.1% in every tick, there is a message in every tick.

The first plan promised that a price is never more than one conflation step behind. With two relays
that is wrong: the subscriber may hold relay A's price, a step above what relay B last passed on,
while the feed drifts a step below it and A is dead. The stated bound is two steps, 0.04%.

## One sequence for a message, and the bug that came with it

To merge relays, each price needs a place in the feed. A sequence on every price would make it 24
bytes, not 16, so a message has one: "these were the latest prices at this place".

The first relay, like a subscriber, went on applying ticks after a gap, so that a shock would not wait
for a snapshot. A randomised test (restarts, pauses, stalls and loss, checking every millisecond that a
fresh price is one that the feed showed recently) failed: the relay stamped a price that it had missed
with its newest sequence, and that beat the right price from the other relay. Only 1 seed of 40 showed
it, so it now has a scripted test as well. Relays wait for the snapshot; subscribers still don't.

## A restarted feed

Its sequences start again, and no clock can say which of two lives is the newer. A follower switches to
the life whose echo proves the later instant. A dead life stops proving later instants, so the live one
wins, even while one relay knows only the dead one.

## A clock that stood still

A follower puts a publisher's proofs on its own clock by the best ping so far. After a pause of its clock, that ping made every proof
seem newer by the length of the pause, and the error wore off by only a ninth of a second each second. A gateway that was then cut from
the relays approved orders at prices half a second old: 3 simulated seeds in 10,000 showed an `undercharge`. A proof that seems to
come from the future now makes the follower compare the clocks again. Cutting it down to the present would not do, as a proof that had
waited in a queue would then seem new.
