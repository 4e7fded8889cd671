# A model that was slow to start never answered

**Found by** an outside test.

**How it showed** After a restart of the workers, a program that loads data for 25 s was started 116 times in two minutes, and gave no answer.

**Cause** Each cold copy was set aside after 2 s. Once too many were, the oldest was ended, which was the nearest to being ready.

**Fix** The oldest runs, one for each slot, always get all of `risk.timeout`. A copy that has answered takes the next run.

**Test** `SlowProgram` in `tests/own_parts/program_test.cpp`.

**Cost** A run that really hangs may keep its copy for the whole timeout.
