# A shift of the median made stocks that had just ticked seem left behind

**Found by** the simulator, at seed 2001265.

**How it showed** All names ticked by 0.04%. Gateways then guessed a stock at 122.1 for 119.6, and overcharged its orders until its next tick.

**Cause** The median name was a future for which that was a sixth of a scan range. First ticks shift the median too. A name that ticks was credited
only with as much of that step as it had made itself.

**Fix** A name that has just ticked is held only to as much of the step as most names that ticked with it have made. One that has not ticked still
follows the whole step, as at an opening gap.

**Test** `FirstTicks` in `tests/model`.

**Cost** A second median in each sweep. Speed was not measured.
