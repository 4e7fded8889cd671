# In a doubt, a credit limit forgot what was added, and counted a close as more use

**Found by** an outside test, on real processes.

**How it showed.** During a low print, adopted orders and a new leader's unrun fills dropped out of a group's use, which ended at 198,000 of 150,000. After a fall of 5%, a close doubled the use.
A sale during a print of 10 for 100 held a tenth of its value. A stock that had split counted its new shares at the old price.

**Cause.** While any price was in doubt, an account's use was the larger of its present use and its last. The check valued new orders at the bare mark.

**Fix.** Nothing is remembered. Each underlying counts at the worse end of its doubt in the most that the account uses, and at the better end in the least. Under a firm's own model, the run's
margin is scaled by what the stand-in finds. The check takes credit at the worse end too, and blocks only by the better. A stock that awaits its new price counts at the stated one.

**Test.** `DoubtedCredit`.

**Cost.** For `gain_wait` after a move of 5%, a hedged account uses up to 5% of one side's margin more. A pass over the accounts takes about twice the work meanwhile.
