# The drill asked for an order that did not fit

**How it showed:** `headroom simulate --seed 1495` failed at 3f5f083c with `denies_too_much`. An order with a charge of 7,496 got `budget_elsewhere` for all of its patience, with no fault left and nothing open.

**Cause:** the ledger was right. Since the account's last run, its fills had gained 23,711 and prices had cost its holdings 16,905. No order may spend that gain before a run, so the room was 2,019, though a new run would have found 8,825.
The ledger says how much it withholds, which was 7,877, after prices have had their part of the gain. The drill took that off the run's room alone, and not off the room at present prices.

**Fix:** the drill takes it off the smaller of the two. That changes nothing unless prices have cost something too.

**Test:** with that change alone, the seed passes at 3f5f083c.
