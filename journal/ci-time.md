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
