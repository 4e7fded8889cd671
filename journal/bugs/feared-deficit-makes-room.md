# A deficit in the market that a step had left let an order deepen the present one

**Found by** CI, in seed 572, before any release had it.

**How it showed.** A stock fell by 7% in one step, which eased an account's deficit. A purchase then passed that took it 21.83 beyond what the new price allowed.

**Cause.** The costs in the market that was left were added to the present ones. So orders could use all that did not deepen the feared deficit, which was the larger.

**Fix.** Each market has its own room and its own deficit, as the run's and the present one always had.

**Test.** Seed 572 of `simulation_seeds`.

**Cost.** One more pass over the scenarios, while a holding's step is in doubt.
