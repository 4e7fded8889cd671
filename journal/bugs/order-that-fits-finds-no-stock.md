# An order that the drill holds to fit is refused for good

**Open.** Found by `headroom simulate --seed 1495`, as `denies_too_much`. The seed passes at 3fc5d14, but its run differs from the first 0.1 s, so the fault may be older. It refuses an order, and gives no room.

**How it shows:** An order with a charge of 7,496 gets `budget_elsewhere` for all of its patience, with no fault left and nothing open.

**What is known:** The ledger has the want, and serves it by scenario. It takes the account's room to be between 2,019 and 3,423 in every scenario, though it tells gateways to block only above 108,196. So `Stocker::plan_want` finds that the order does not fit, and grants only its slope. Why the two figures differ, and which of them is right, is not traced.

**Test:** Only that command, as a seed's run changes with the code.
