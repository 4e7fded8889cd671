# Two tests of money failed now and then

**Found by** an outside test, which ran the suite under the thread sanitizer on a busy machine.

**How it showed.** `Days.NewVolatilitiesAndRangesReachChargesAndLimits` saw a limit fall by 203,264, where at most 200,000 is expected. `upgrade` saw an
exposure of 10,059.40 for 66.

**Cause.** Both were the tests'. With prices still the limit falls by 194,522 in every run, and the simulated feed's wandering moved that from 189,249
to 198,685 in eight runs. The exposure was read just after a change of leader, when it is only an upper bound: the other 9,993.40 was the last
leader's allotment to its lender, which counts until every gateway has reported. Restarting a leader shows the same amount.

**Fix.** `feed.ticks_per_s = 0` holds the simulated feed still, and the tests of an account's figures and of days use it. `upgrade` waits until the exposure
equals its proved part. No bound was changed.

**Test.** Those two.

**Cost.** None.
