# A daily loss that was never made held an account to closing all day

**Found by** an outside test, on real processes.

**How it showed.** A fall of 2.8% was a sudden step for only one leg of a hedge, so the account "lost" 12,000. A holder that sold before a step and bought back after it "lost" 50,000. Both stayed close-only once the prices were confirmed.

**Cause.** [An earlier fix](false-gain-hides-a-daily-loss.md) left doubted gains out, and latched on the result. It took the lots from the last run, which also let a gain hide a loss once a run had seen the print.

**Fix.** Only the best case latches. A loss that needs a gain to be false holds the account until that doubt ends, through a change of leader too. The watch itself notes which lots were held through a step.
A step of under one scan range is believed as far as undoubted lots that face the other way have lost. Going by their size was tried first, and a second outside test hid a loss of 80,000 behind a worthless put.

A second move that put the other leg in doubt too made that leg's earlier loss offset nothing, as a third outside test showed. It now still does (`IsNotMadeByASecondFallThatPutsTheOtherLegInDoubtToo`).

**A new leader lacked that list,** and went by the last run. If that had seen the print, its gain hid a new loss. Now the leader notes the held lots beside the day's start, but only once a run would tell otherwise.

**Shares that `exercise` delivered** during a false print were on no such list, so their whole gain hid a loss. They now take the place of their options there (`IsHiddenByNoFalseGainOfSharesThatAnExerciseDelivers`).

**A real fall made no loss while it was in doubt,** so an account could trade on past its limit for a minute. Now the loss at the prices that show holds it to closing too, and latches nothing. The cost is an alert and a hold for as long as a stray print shows. Taking each holding at its worst would stop every hedge in a real step, so a false gain beside a real fall still hides it. `CountsAFallThatIsStillInDoubtOnlyWhileItShows` is the test.

**Test.** `DailyLoss`, in the simulator, with `IsHiddenFromANewLeaderByNoFalseGainThatARunHasSeen`.

**Cost.** Two new records of a shard, and a list of lots in the leader's memory for each account with such a limit. A note has at most 1,024 holdings, and comes up to a look after the run.
