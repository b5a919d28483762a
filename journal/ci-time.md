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
