# A cancel through another gateway was refused while its order was on its way

**Found by** a review.

**How it showed.** The exchanges found no such order and said so. It then arrived, and rested. Only `Client` and FIX asked again.

**Cause.** The two travel under different logins, and nothing orders them.

**Fix.** The gateway repeats a cancel that found nothing, until any order that was approved before it has arrived or expired. Only then is it
refused. Remembering the cancel at the exchange would spare the repeats, but would change an adapter's books and how its old inputs replay.
A cancel that outlives its incarnation or process is repeated in the same way, and a caller that asks again is told that it did end the order.

**Test.** `OvertakingCancel.*`, and `Requests.ACancelThatWaitsForItsExchangeOutlivesItsIncarnation`.

**Cost.** The refusal of such a cancel takes half a lease term and `lease_margin`. An order that arrives late rests until the next repeat: 20 ms,
and 50 us more for each cancel that waits.
