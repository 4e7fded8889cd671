# A daily loss that was never made held an account to closing all day

**Found by** an outside test, on real processes.

**How it showed.** A fall of 2.8% was a sudden step for only one leg of a hedge, so the account "lost" 12,000. A holder that sold before a step and bought back after it "lost" 50,000. Both stayed close-only once the prices were confirmed.

**Cause.** [An earlier fix](false-gain-hides-a-daily-loss.md) left doubted gains out, and latched on the result. It took the lots from the last run, which also let a gain hide a loss once a run had seen the print.

**Fix.** Only the best case latches. A loss that needs a gain to be false holds the account until that doubt ends, through a change of leader too. The watch itself notes which lots were held through a step.
A step of under one scan range is believed as far as undoubted lots that face the other way have lost. Going by their size was tried first, and a second outside test hid a loss of 80,000 behind a worthless put.

**Test.** `DailyLoss`, in the simulator.

**Cost.** Two new records of a shard, and a list of lots in the leader's memory for each account with such a limit. A new leader lacks that list, and goes by the last run. If that saw the print, its gain can hide a new loss.
