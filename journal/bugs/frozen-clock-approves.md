# A gateway that was frozen with its clock approves on waking (open)

**Found by** a review.

**How it shows.** A hypervisor pauses a gateway's machine for longer than a lease, and holds its clock. On waking it approves until it
hears of that, for at most the 50 ms that its prices stay fresh. The built-in connection's orders [have expired](../stale-orders.md) by the
exchange's clock. Over a caller's own connection, one can trade.

**Cause.** A lease is measured by local elapsed time, and none has elapsed.

**Why no gateway can fix it.** No second clock was built, as none would be enough:

| Second source | What it leaves |
| --- | --- |
| `CLOCK_BOOTTIME` | It is the one in use, and runs through a suspend. |
| `CLOCK_REALTIME`, `CLOCK_TAI` | They are offsets from the same counter. They are stepped only after the machine has run again for a while. |
| The time stamp counter | A hypervisor sets it as it does the clock, so it shows only some pauses. |
| A hardware or host clock (`/dev/rtc`, `/dev/ptp`) | A system call and an exit to the host in every check, and many machines have neither. |
| A watching thread | It is frozen too, and may wake after the check. |

Suppose a perfect clock. The machine can still be frozen just after the check has answered, and the caller then sends that order
on waking. Nothing on the machine tells the two cases apart, so only the receiver can stop the order. The adapter's closing of the login is
that, and [is owed](../../docs/clients.md#your-own-exchange-connection) by whoever has a connection of their own.

Under `answer_when = "copied"` or `"saved"` an approval waits for a keeper, so a gateway that has been given up approves nothing on waking. That costs a
round trip for each order, and leaves the freeze after the answer.

**Test.** Expected to fail: `KnownIssue.AGatewayWhoseClockStoodStillApprovesOnWaking`. What does hold: `Frozen.*` and `FrozenAndStrict.*`.
