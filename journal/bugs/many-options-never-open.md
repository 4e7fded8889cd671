# A firm with 310,000 options could not start its second day

**Found by** an outside test.

**How it showed.** The firm was founded without complaint, and its next `open-day` was refused.

**Cause.** A new day revises every option, and at most 300,000 contracts could differ from their first listing. That cap came from a message's size.

**Fix.** The message may be twice as large, and the cap is gone.

**Test.** `Expiries.EveryOptionOfALargeFirmAges`.

**Cost.** A new day still revises every option in one turn, so [at 600,000 it unseats leaders](../false-money-at-night.md#not-done).
