# Compiling and linting in batches

**Problem.** CI took 40 minutes on 32 cores, and the program alone 82 core-minutes to compile. A source
reads 218,600 lines of headers on average, of which 4,350 are the project's. By `-ftime-report`, parsing and
templates were 58 to 85% of three files. clang-tidy costs 1.9 times a compile, and so does the address sanitizer.

All figures are from a busy 32-core virtual machine, once each. Single files varied by up to 50%.

| Option | Before | After | Verdict |
| --- | --- | --- | --- |
| Batches of 20, for the program's libraries | 4,896 s | 2,344 s | Chosen |
| clang-tidy on a batch of 13 files | about 115 s | 22 s | Chosen |
| A batch of 8 test files, with the address sanitizer | about 120 s | 48 s | Chosen |
| The thread sanitizer builds only the tests that it runs | 1,069 compiles | 876 | Chosen |
| A precompiled header, 14 sources | 82 s | 57 s | It does nothing for clang-tidy, and little for tests: 59 s became 56. |
| Tests at `-O0`, one file | 16.5 s | 13.4 s | The linker may pick their slow copies of inline functions for the whole program. |

## Where a batch ends

CMake cuts a sorted list every 20 files. One new file then shifts every later batch, so ccache has none of them, and two
files whose local names clash may meet for the first time.

| Option | Verdict |
| --- | --- |
| A batch for each folder | The ledger's folders have 1 to 22 files. |
| A hash of the name picks the batch | Stable, but files that are edited together land in different batches. |
| **Halve the sorted list at the least hash in its middle third, until each part fits** | Neighbours stay together, and a new file seldom moves a cut. |

Only the last was built. A library's batch has at most 28 files, and a test program's 10, as tests are edited one at a time.

Every library of over 20 files and every test program was then parsed as one batch, to find all clashes and not only those of today's
cuts. That showed about 50 more names, and two faults in headers: two different `headroom::Reach`, and `model/rounded.h`, which
meant another `ByScenario` if `model/scenarios.h` came first.

A source that a planted bug patches, or that has options of its own, is compiled alone. At first that held only in the build that needs it,
so a sanitizer's build had other batches, and a clash of names could have shown only there. Every kind of build now has the same ones.

`make build` then took 25 core-minutes, by the sum of its jobs' times: 19 for 54 batches, and 6 for 60 single files. The longest job took 59 s.
The machine was less busy than for the table above, so the two can't be compared closely.

## One pool of jobs

CI compiled, linted and compiled twice more, in turn, and each stage ended with most cores idle: the longest batch takes a minute or more.

| Option | Verdict |
| --- | --- |
| All four at once, each with every core | 128 compilers may need more memory than there is. |
| make's jobserver | Debian 12's ninja does not speak it. |
| `ninja -l` | The load average lags, so all start at once first. |
| **A pipe that holds a byte for each core, which every compiler, linker and clang-tidy waits on** | `scripts/pool` and `scripts/in-pool`, 30 lines. |

Only the last was built. The tests stay out of the pool, and the three builds' tests run in turn, as real clusters have failed beside a build.

A batch hides a missing include, and an unused using-declaration. So the linter also parses each source alone, with only those checks.

On a machine that other work kept at a load of 40 to 130, the pool took 20 and 25 minutes, and the Release tests 8. With nothing cached, the whole took 53 minutes on a quiet one, against a target of 25.

## What would not shorten it

| Idea | Measured, on single files |
| --- | --- |
| A precompiled header of the libraries, for the parse of each source alone | 10.9 s became 7.9, and it would hide missing includes. |
| `clang-check` for that parse | 10.9 s became 8.7, or about a minute in all. |
| Dropping dear checks | None takes a tenth of a batch's time. |

Over half of the time is the three rounds of tests. They are bound by the cores that each real cluster reserves, and three suites take five minutes each. Reserving fewer was not tried, as starved clusters fail.
