# A night's withdrawal went by the prices of the day before

**Found by** an outside test.

**How it showed.** The feed was down for all of Monday. After the close, a withdrawal passed at Friday's prices with no `--confirm`.

**Cause.** Nothing noted on which day prices had last been fresh.

**Fix.** A leader notes a day that opens with stale prices, and takes that back when they come.

**Test.** `Withdrawal.IsRefusedOnTheNightOfADayThatHadNoPrices`.

**Cost.** Two records on such a day. A leader that is lost in the very turn of the opening notes nothing.
