# What to build and check on two cores

**Problem.** Headroom is developed on 32 cores, as root, with every package in place. A newcomer has
none of that, and CI may have two cores and 90 minutes. To see what they meet, the README was followed
by an ordinary user in a minimal Debian 12 root (`debootstrap --variant=minbase`), held to two cores of a
busy AMD EPYC virtual machine.

| Step | Wall time | Of which |
| --- | --- | --- |
| `make demo` | 9 min 7 s | 8 min compiling |
| `make test` | 12 min 35 s | 4 min 34 s in ctest |

Two of 62 tests failed, and neither could have failed for root. Chromium's sandbox is a package that is
only recommended, and the kernel refused an ordinary user the packet filter that one runtime test uses.

Deleting a cluster and founding another in the same folder, as one does to try other files, showed a
real fault. The rings in `/dev/shm` had survived, so the new cluster salvaged the old one's unsaved
approval and exported it as its own. A new cluster now clears them.

## The sanitizers

CI ran none below four cores. CPU time for every twelfth source file in `src/`, 21 in all:

| Pass | CPU seconds a file |
| --- | --- |
| Release build | 3.3 |
| Release build, with a precompiled header | 2.3 |
| Thread sanitizer | 3.0 |
| Address and undefined-behaviour sanitizers | 6.3 |
| clang-tidy | 7.7 |

There are 255 such files and about 100 heavier ones in tests and experiments. By estimate, the ordinary
tests and the linters take 50 minutes on two cores, and two whole sanitized builds with their tests an
hour more. That does not fit.

| Option | Verdict |
| --- | --- |
| No sanitizers on a small machine | A race in the gateway could land unseen. |
| Ten test programs: those for threads, stored bytes and outside input | Chosen. Building and running them took 369 CPU seconds for threads and 664 for addresses, or about 9 minutes on two cores. The ledger and real clusters are sanitized only on larger machines. |
| A precompiled header | It would save 30% of compiling, but nothing of clang-tidy, which is the largest part. It also hides missing includes. Not taken. |

## Two clusters on the same ports

A test run failed with "address already in use". One test had stopped its cluster, a benchmark had found those ports free, and
the first cluster had then started again. There are 28 ranges, so a user with a stopped cluster would meet that once in 28 foundings.

| Option | Why, or why not |
| --- | --- |
| A loopback address for each test | Mends the tests and leaves the user's problem. |
| Other ranges for short-lived clusters | Two lasting clusters still collide, and twice as often. |
| **A note for each picked range, which holds while the cluster's data exists** | Covers both. It is per user, and is lost at a reboot until the cluster starts again. |

Only the last was built. In 200 foundings beside a stopped cluster, the old picker met it and the new one does not. The first version
let a cluster that found no unreserved range overwrite the owner's note, so the range looked free once the newcomer was deleted.
