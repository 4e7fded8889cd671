# An invalid order was reported with a quantity of 0

**Found by** reading the code against FIX 4.4's dictionary.

**How it showed.** An order for 10 with an unsupported tag was rejected with `38=0`, and no Price. So was the status of an unknown order.

**Cause.** A ticket got its terms only once the whole order had been read.

**Fix.** It gets each that can be read. A report leaves out a quantity that it doesn't know.

**Test.** `FixSession.AnInvalidOrderIsReportedWithNoOtherTermsThanItsOwn`.

**Cost.** None.
