# A percentage account's withdrawal netted a doubted gain against a fall

**Found by** an outside test.

**How it showed.** One holding fell 10% and another printed 10% up. A withdrawal of 99,000 passed, where 55,000 was spare.

**Cause.** It went by the buying power for orders, which takes all sudden steps to be true or false together.

**Fix.** A withdrawal also takes off what the holdings lose with each step at its own worst, as its test of margin does.

**Test.** `Withdrawal.NetsNoDoubtedGainAgainstAFallInAnAccountWithBuyingPower`.

**Cost.** While the whole market is in doubt, a hedged account's withdrawal may need `--confirm`. A quiet holding's estimate still counts only in the test of margin.
