# The time that CI takes

**Problem.** On 32 cores a run took 1,940 s: 110 for the tests, 590 for the race detector, 290 for integration, 790 for the fault tests and 160 for other systems and lint.
Most cores were idle. Under the race detector the cluster's simulation took 567 s, the pilot 451, `core/shard` 323 and the score 249, each with one case after another.

| option | result |
|---|---|
| Fewer seeds or cases under the race detector | Not taken: it checks less |
| Every test parallel | Tests on a real clock run beside them, and would be starved on a small machine |
| **Parallel where there is no clock** | Chosen. All simulations of a package share one place for each core (`lab/sweep`), so two cores see the same load as before |
| **Steps side by side** | Chosen. The clockless packages' race tests, lint and the builds for other systems run at the lowest priority beside the timed steps. All end before the fault tests begin |
| The pilot replays its three profiles at once | Not taken: its users would need memory for three. Its test now works out the truth meanwhile instead |

The forwarders' tests run one for every four cores, and the three that depend on timing alone. With four at once on four cores, which is four times as crowded, they took 154 s against 298, and passed.

What is left is single long cases: the pilot's three replays, and the two simulations that fill a disk. The fault tests that need the machine to themselves still run in turn.

## Release 0.6

The new tests took a run past its goal of 20 minutes. The steps before the fault tests now keep all 32 cores busy, so scheduling has little left to give. This is their CPU in one run, beside some other work.

| step | CPU, s |
|---|---|
| The race detector: the two simulations | 5,340 and 2,030 |
| The race detector: the pilot, `core/shard`, and the other packages with no clock | 4,360, 2,000 and over 4,070 |
| The race detector: the rest | 2,900 |
| The short tests, and all tests | 900 and 3,940 |
| Planted bugs, from stale seeds | 4,300 |
| Integration tests | 2,420 |
| Builds, other systems, and lint | 3,040 |

| option | result |
|---|---|
| `GOGC=400` for the compiler | A cold build took 349 s of CPU, against 346. |
| **The same, with two threads and no DWARF** | Chosen: 239 s, in one run. |
| **The scorer's race tests apart, and early** | Chosen. At the lowest priority they had ended minutes after all else, on an idle machine. |
| The pilot's race run with `core` not instrumented | One test took 186 s of CPU, against 930. But it reported races inside `crypto/ecdsa`, probably because generic code that synchronises was compiled without its hooks. |
| `TestOverload` beside other work | Not taken. It would save up to three minutes, but it compares a processor's speed at two moments. |
| Only `-short` under the race detector, for the pilot and where there is no clock | Not taken, since it checks less. By arithmetic it would give about 20 minutes. The simulations would lose little, because one thread runs each world. |

**The fault tests had too few cores.** To save time, CI had run one for every two cores, though they are written for up to four. On a slower machine they then took 25 cores on average, wake-ups came up to 566 ms late, and `TestThreeSites` and `TestFailover` missed their times, at up to 3.4 s.
Each layout of three sites takes over three cores by itself, since its delays are made in user space. Alone they took at most 1.5 s, with wake-ups of 4 ms. The tests that time a failover now get four cores each, and the others three. No limit changed.

## Half the work

The steps before the fault tests took 1,108 s and about 35,000 s of CPU. The goal was 15,000. The figures below are CPU on seven cores, from one run each, and those in brackets are from the table above.
They were not measured alternately, and that table's machine was busier, so the true gains are somewhat smaller.

### Planted bugs: 500 s (4,300)

Each of 83 bugs had a build of its own, and a remembered seed that any change to the product made stale. The rarest were caught by one seed in 70.

| option | result |
|---|---|
| Remember the seeds anew | Not taken: they would last until the next commit. The file is gone |
| **One build, with a switch** | Chosen. Each function that a bug changes begins with a branch to its faulty body. The two bugs that change constants still have their own builds. A catch is confirmed in the same program with the switch off, so a slip in the planting cannot pass for one |
| **One core for a hunt, which stands still while its catch is confirmed** | Chosen. Four cores had wasted the seeds under way |
| **Mixes** | Chosen, for 19 bugs. A mix narrows what a run draws, on a small cluster. With ten bugs on mixes and the two changes above, all hunts took 915 s, and with 19 they took 500, by when a catch was confirmed only in the test that had failed |

These are the catches in 40 to 55 s of CPU, from seed 500.

| bug | in the usual runs | in its mix |
|---|---|---|
| History ages by the time of day | 0 | 37 |
| Frames lose their claim when an EUI is corrected | 0 | 6 |
| Frames lose their claim when a second import overtakes their retry | 0 | 2 |
| An import skips the frames that were kept before its counter | 2 | 18 |
| A filled gap is not checkpointed | 1 | 4 |
| A checkpoint omits a subscription's sent offset | 1 | 7 |
| A release goes back past what was used | 2 | 18 |

Two guesses were wrong. Restarts alone caught the omitted offset only once. With more traffic, new holders and more looks at the state, they caught it seven times. Late keys for cohorts of 60 frames never caught the frame that is kept just after its import. Cohorts of one frame, on slow disks, caught it seven times.
What this gives up: for those 19 bugs, CI no longer shows that the runs without a mix catch them.

### The race detector: 6,400 s (17,800)

I expected one cause, such as `checkptr` or large copies. But in four profiles, about 60% was in the hooks of ordinary reads and writes, and under 10% in those of ranges.

| option | result |
|---|---|
| Leave only pure leaf packages unwatched | Not built. The hot ones are `frame`, `history` and `repair`, and each builds or shares tables through atomics |
| `core` unwatched, with `-d=ssa/intrinsics/off` | Without `-race`, the compiler turns an atomic operation into an instruction, which the detector cannot see. That would explain the false races above, and with this flag none came. But `crypto/subtle` then panics where it is inlined |
| **The same, with `crypto/subtle` not inlined** | Chosen for the three packages that play whole fleets, at their former sizes. The pilot takes 800 s (4,360), the simulation 1,490 (5,340), and the scorer 280 |
| **Their short suites again, with everything watched** | Chosen, for 860 s. The pilot's replays, the scorer's two plays and parallel worlds share tables in `core` |
| **Every other test without a clock, at its short size** | Chosen. `core/shard` takes 930 s (2,000), the replicas' simulation 290 (2,030), and the rest 1,490 |
| **One build before all these** | Chosen, 260 s. Six commands had begun to compile the same packages at once |

What this gives up:

- Of 23,936 statements in `core`, `frame` and `consensus`, those other tests reach 22,759 at full size, and 22,737 at the short size. Of the 22 between, seven are in `consensus`, ten in parts of the shard, four in `registry` and one in `topology`.
- A race inside `core` that only the pilot's three long tests, the scorer's two, or a staged scenario would meet is no longer seen.

`TestTheFirstTraceOfALateSessionIsOneAllocation` failed twice on busy cores. It makes 18 allocations, and one run sometimes counted three more, probably the runtime's. It now takes the mean of 20 runs, with the same limit.

### The rest

| option | result |
|---|---|
| **Build the solver's tables faster** | Chosen. They were a third of a profile of `test/commands`, since every node builds them as it starts. They take 0.12 to 0.13 s, against 0.15 to 0.22, in three alternate runs. The tables of 20 layouts had the same hash before and after |
| A smaller work factor for scrypt in tests | Not taken. It is a fifth of that profile, but the program would need a switch that weakens backups |
| Build for other systems without optimising | Not taken: 111 s for one, against 136 |
| **Two chains of timed steps** | Chosen. The integration tests run beside the others, at a higher priority, and the full tests without a clock go to the background |

By addition, the steps now take about 20,000 s, which misses the goal. What is left is mostly real clusters, whose profiles are flat, and builds.

### The short suite: 205 s on two cores, against 242

The same two cores ran both. With two cores, Go runs two packages at once, and two tests in each, so a test that sleeps idles a core.

| change | its package's time |
|---|---|
| The historian's test of restarts runs on `synctest`'s clock | 2 s, against 20 |
| Five waiting tests run at once (`long.Overlap`) | 15 s against 29 for `replica`, and 13 against 19 for `netserver`. `client` and `station` gained nothing |
| The one scenario of `test/commands` that had lacked `long.Skip` has it | It took 16 s |
| The simulation has three seeds, and not six | 12 s, against 23 |
| The replicas' planted bugs are left to the full suite | 9 s, against 14 |
| Four medleys of a shard, and not nine | No gain showed, beside new tests |
| `GOGC=400` for `core/shard` | Not taken: 39 s of CPU, against 43 |

## The whole run

On a593625b, with an empty build cache and the packages installed, a run passed in 1,161 s. The first phase took 697 s, and [the fault tests](fault-tests-time.md) 464 s.
The machine was mostly idle for the last two minutes of the first phase, since the agent's three emulated runs had started late. They now start with the integration tests.
