# A gateway kept a small holding by scenario for ever

**Found by** the seeds, as `leaked_budget`. It was never released.

**How it showed.** With no order open, the ledger counted 85 of an account's room as one gateway's.

**Cause.** A trim that frees less than the pad is put off. The pad shrinks with the open orders, and a tally is worked out again when the last of them ends, but only if it counts. One that had stopped counting under a large pad had had its last try.

**Fix.** The pad puts off no trim of a tally that does not count. Such a holding serves no order.

**Tests.** `Tally.GivesBackWhatItHoldsOnceItStopsCountingWhateverThePad`.
