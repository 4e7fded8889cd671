# Known deficits kept an account that had traded from its run

**Found by** the `promises` test, on a host with over twice as much work as cores.

**How it showed.** `leaked_budget`: 128 s after the last order, one account still held 1,901 for fills that no risk run had seen. Every other account had been run.

**Cause.** Risk runs take only idle cores, so few completed. With no orders waiting, an account in a known deficit counted its run's age ten times as much as one that had traded and had room.
That firm keeps about ten accounts in deficit, so up to a hundred runs that could find nothing new went first. This is from reading the policy: the run kept no list of its jobs.

**Fix.** An account that has traded or moved money since its run goes ahead of those whose deficit is known and unchanged.

The first version took any unabsorbed amount for a trade. Rounding leaves a trace of one in idle accounts, which then took the runs, and CI failed three tests of the simulator.

**Test.** `RunPriority.AnAccountThatHasTradedWaitsForNoRoundOfKnownDeficits`.

**Cost.** An unchanged account in deficit waits longer for the run that would turn a small gain into room, up to `run_age_max` where workers are scarce. A move past the threshold, or a deposit, still puts it first.
