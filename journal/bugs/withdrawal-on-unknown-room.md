# Withdrawals were paid out of room that was not there

**Found by** an outside test, on real processes.

**How it showed, and why.** None of these needed `--confirm`.

| Trigger | Paid out | Cause |
| --- | --- | --- |
| The day's last print is in doubt, and the cluster restarts at night. | 200,000 of 130,000 | The closes were valued without their doubts. |
| The day is closed after a restart with no feed. | 150,000 of 100,000 | An earlier day's close passed for today's. |
| The adapter is down while a bid fills. | All 100,000 | Its silence passed for no fills. |
| The account has over 8,192 holdings. | 199,000, with 24,000 spare | Only the first slice was valued at present prices. |
| One name really falls, and another prints high. | 99,000, with 12,000 spare | The gain of a small print offset the loss, as it does for an order. |

**Fix.** The whole book is valued, with each doubted figure at its own worst. A close counts only if leaders last saw the price there. While an exchange is silent, open orders count as filled.

**Test.** `DoubtedWithdrawal` and `NightWithdrawal`.

**Cost.** Such withdrawals need `--confirm`, or another try.
