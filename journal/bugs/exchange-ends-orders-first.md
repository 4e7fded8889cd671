# The simulated exchange answers nobody while many orders end

**How it showed:** with `peak --rush bell`, `requote` or `fills`, and in one run of plain `peak`, hundreds of thousands of orders were refused as `exchange_unreachable` and `too_many_orders`, with no fault.

**Cause:** the four simulated exchanges use 1.8 to 2.6 of their three cores at full size, over half of it to end orders. One that fell behind ended all that were due in a single turn, which took up to 590 ms, and confirmed no new order meanwhile.
Gateways give an exchange 500 ms. The report of the plain run was not kept, so its cause is inferred from the same two reasons.

**Fix:** a turn plays at most 16,384 steps of scripts. Under overload, orders then end late, and hold their budget for longer.

In single runs of 5 s at full size, `bell` then denied 4,200 per million and `requote` 3,900, where they had denied 168,000 and 142,000 on another seed. No turn took over 74 ms. Other changes lie between those runs too. In `requote`, 141,000 answers per million are still late.

**Test:** `Orders.WhenVeryManyEndTogetherANewOneIsAnsweredMeanwhile`.
