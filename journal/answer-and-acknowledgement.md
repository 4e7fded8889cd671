# Answer against acknowledgement

Two promises pull apart: an answer in 50 us, and an approval that survives any crash. A synced write
took 258 us at best here ([keeper-latency.md](keeper-latency.md)), so no design can wait for a disk and
answer in time.

We built all three ways of ordering the two, as the `answer_when` setting. At 500,000 orders/s on 12
gateways over loopback, medians of three runs:

| The answer waits for | p50 | p99 | Missed per million | Lost with three wiped gateways |
| --- | --- | --- | --- | --- |
| shared memory | 0.4 us | 16 us | 13,450 | 87 |
| a keeper's memory | 528 us | 3,047 us | 999,975 | 0 |
| two synced copies | 2,425 us | 6,291 us | 1,000,000 | 0 |

The last column is from [separate-machines.md](separate-machines.md), at another rate and delay.

We chose the first, and call only the later event an acknowledgement. It is safe for the books because
the budget was saved before it was spent, and because an order that left carries its token, so the
exchange can give it back. What a lost machine takes with it never traded.

We had hoped that a keeper's memory might fit in 50 us on loopback, since a bare echo takes 8 to 20 us.
It took ten times that: the record waits for the agent's tick. Sending from the check thread would put
a system call on the check path, and would still lose on any real network, so we did not build it.

The stricter settings cost more than time. An approval can be saved after its caller was refused at the
deadline, so the records must also say which way it went ([orders-in-doubt.md](orders-in-doubt.md)).

## What the check thread does not do

The starting design had the check thread keep the open orders and apply releases. We gave all that to
the agent: the check debits one atomic and writes one record, whose place in the ring is its serial.
No burst of fills can then stand in front of a check, and the ring's tail is the acknowledgement. We
did not build the other form to compare. The price is one agent thread for everything else, which is
what keeps a single gateway short of 4M orders/s.
