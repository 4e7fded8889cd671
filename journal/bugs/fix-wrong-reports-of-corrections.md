# A correction named no fill, or left the order Filled

**Found by** an outside test.

**How it showed.** A fill of 10 was told as 6 and 4, and its Trade Correct had ExecRefID 0. A fill that was corrected from 10 to 6 left OrdStatus at 2.

**Cause.** The undone fill was sought among single executions, and each kind of event set the status for itself.

**Fix.** It is sought among runs of executions at its price, and all parts but the last get a Trade Cancel. OrdStatus is worked out in one place from the net lots.

**Test.** `FixRequests.ACorrectionReachesEachPartOfAFillThatWasToldInTwo`, `FixRequests.AnOrderIsFilledOnlyWhileNoLotsAreMissing`.

**Cost.** None.
