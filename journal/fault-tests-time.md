# The time that the fault tests take

**Problem.** On 32 cores they took 780 s of CI, in three phases. The tests that time a failover took 126 s, with four cores each. The rest took 487 s, eleven at once. `TestOverload` then took 166 s alone.

## What they cost

Each test ran in a process of its own, up to four at once on 6 cores of a busy machine, and the CPU of all its processes was counted.
The 133 cases that were measured last 5,760 s in all and use 7,340 s of CPU, which is 1.3 cores on average.

| tests | mean cores | memory, GB |
|---|---|---|
| Hand-made meters, with no storm | 0.1 to 0.5 | 0.5 |
| The usual storm, on three nodes | 0.7 to 1.4 | 1.3 to 2 |
| `TestFailover` | 1.2 to 1.4 | 2.2 |
| The heaviest: upgrades, and `TestNoNeedlessElections` | 2 to 2.5 | 4.2 for the latter |
| `TestHistoryOutlastsFaults`, which lasts 210 s or more | 0.6 | 3.1 |
| `TestOverload` | 1.5, and 2.6 in the overload | 4.5 |

The first guess was dead time in the harness, and there is little. In a usual test the cluster is ready in 0.5 s, and the last checks and the teardown take 0.6 s.
The 7 s before them go to lagging uplinks and held copies, which are part of the check.
`TestOverload` spends 45 s loading two million meters on one processor, 35 s on its comparison, and 60 s or more on its backlog and the audit.

## Options

The times come from playing the measured costs through each schedule, for 32 cores. They are not measured runs. The same costs divided among eleven places give 419 s, where the real phase took 487 s with its tail.

| option | result |
|---|---|
| Two cores for every test | Tried before. Failovers missed their times, with 25 cores busy. |
| Each test gets twice its mean | 580 s, with at most 16 cores busy. |
| **Each gets 1.5 times its mean, longest first** | Chosen: 476 s, with at most 21 cores busy. The prompt tests still go first with four cores each, which keeps about 12 busy. Others fill in as the last of them end, so they also have a higher priority. |
| Each gets 1.4 times its mean | 456 s, with 23 cores busy. |
| All tests in one process, as before | A test's cost cannot be measured there, and all share one heap. |
| **A process for each test, with four threads** | Chosen. With 32 threads on 6 cores, a layout of three sites took 47 s of CPU, against 44 s with four. That gain is small, but the costs no longer depend on the machine's size. |
| `TestOverload` wholly beside other tests | 418 s, but not taken. See below. |
| **`TestOverload` alone only for its comparison** | Chosen. It loads its meters beside the first prompt tests, and works off its backlog beside later ones. |

A slower machine needs more cores for the same storm. So the queue compares the CPU of the tests that have ended with their record, and gives the rest that much more. It never gives less, since a crowded machine also seems to use less.

## Why the comparison needs an empty machine

Beside other work, the test passed four times of four, with peaks of 39,000, 44,000, 62,000 and 84,000 reports a second. It kept 123%, 119%, 96% and 88% of those.
The nodes had all of their processor each time, so that processor's own speed varied twofold, probably with the load on its hidden sibling. A fast peak and a slow overload from those runs would give 57%, where 70% is required.

## What else is shared

About six clusters kept the disk 12 to 24% busy, and no test saw an `fsync` of over 200 ms. Up to 24 tests now run at once, though so many only when they are nearly idle.
If the slowest `fsync` that tests print grows, the queue must count the disk too.
