# Who stops an order that has grown stale

## The problem

With the exchanges stopped, a gateway approved an order and kept it in its queue. `kill firm` came
into force, the exchanges came back three seconds later, and the order filled. The queue had no bound.

A hypervisor can also pause a machine together with `CLOCK_BOOTTIME`. That gateway wakes with a lease
that seems to run. A closed login stops its orders, but a kill or a lower limit comes into force when
the lease ends, whether or not any login has been closed.

## Options

| Option | What it leaves |
| --- | --- |
| Refuse while the exchange is silent | The orders of the half second before that is known. |
| Drop old orders from the queue and reject them at the gateway | One that was sent may have arrived, so the rejection could be a lie. One in a socket still trades. |
| Give each order an expiry on the wall clock | It needs synchronised clocks, and a paused machine's stops too. |
| Give each order an expiry on the exchange's own clock | Chosen, together with the first. |

Only the choice was built. The gateway reads each exchange's clock by ping. An order's expiry uses a
reading from before its lease was requested, so time that the gateway slept through shortens the
order's life and can't lengthen it. It fits in four bytes that were padding.

An order that must not trade keeps its place in the stream, marked as withdrawn. The exchange has it
already or rejects it, so one party decides and the client is never told a guess. The price is that
the charge stays held until the exchange is back.

## What each part gains

| Part | Shown by |
| --- | --- |
| The exchange's check | Without it, and with the rest in place, 87 of 1,000 simulator seeds accept a stale order (`planted_stale_order`). With it none of 4,000 do. |
| The tie to the lease | `Frozen` and `FrozenBriefly` in `tests/gateway_core`: the gateway approves on waking, and nothing is accepted once a kill is in force. |
| Withdrawing at a kill | `Killed`: an order that is 5 ms old is not sent again. |

## What is left, and what went wrong

- A woken gateway still answers `approve` until it hears an exchange, about one ping later. No local
  clock can tell it more. Over a caller's own connection those orders carry no expiry.
- A copy that is already in the network at a kill can arrive within its half second.
- Readiness first needed an exchange that answers. A standalone gateway then refused logins in an
  outage, where it should have given the reason for each order.
- The refusal hid the planted early reclaim, since a gateway that is cut off now stops approving
  sooner. The simulator now looks at the lease itself, and catches that bug in its tenth seed.
