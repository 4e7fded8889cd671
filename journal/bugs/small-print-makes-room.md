# A bad print of under one scan range made room

**Found by** an outside test, on real processes.

**How it showed.** During a print of 111 for 100, a writer of far puts with 3,000 of room was approved 55,200. A print after a real fall, or one that undid a loss on fills, made room too.
A slow slip to 97.10 and then 102.90 was no doubt at all.

**Cause.** Such doubts withheld only a gain in equity, counted from the figure that had lasted. A step was measured only from the start of a stay.

**Fix.** In each scenario the room is the least over whole markets: the present one, and those at the ends of all small doubts together. Name by name, a fall of the whole market would stop
every hedged book. An account whose run is from before the steps, with no fill since, needs no more valuing, and in a shock that is most. A step is measured from the last figure too.

**Test.** `SmallPrint`, and `Course.AStepIsMeasuredFromTheLastFigureToo`.

**Cost.** Margin that a real step frees waits for `gain_wait`. Lots that are traded in its direction meanwhile count as if it were undone.
