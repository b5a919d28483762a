# New reports wait behind the rush when a cluster opens

**Found** by [the restore of 27M meters](../runs/disaster-at-27-million.md), where a hundredth of new reports waited over 7 s while the stations caught up. That is 2.6 s of the traffic.
The cause below was shown at a quarter of that traffic, and is mended. **The mend is not confirmed at 27M meters.**

**Cause.** A report is live for 10 s, so when a cluster opens, every station holds ten seconds of live reports, which need no turns. Each acknowledgement widens its window, so it sends them all within a few round trips.
The nodes then refuse, and the stations halve their windows. A fresh report that waits a second for room becomes late itself, and goes to the end of that queue.

I ran `benchmarks/disaster` with 300,000 meters, 7,500 readings a second, 450 stations and nodes of one core, on seed 60501. [A patch](opening-rush-delays-new-reports.patch) sorts the waits by the second in which a report was heard.
Each row is one run, at low priority on a busy machine. Nothing was lost, wrong or repeated.

| stations | outage, s | longest wait of the first two seconds' reports, ms | p99 until caught up | refusals in those two seconds | load late in them, at most |
|---|---|---|---|---|---|
| The Go client alone, as at 27M | 52 | 4,403 | 805 | 22,985 | 112 |
| The agent's outbox and spool | 24 | 2,219 | 1,018 | 23,097 | 473 |
| The same, mended | 23 | 1,246 | 681 | 7,060 | 811 |

The client alone sends the outage's backlog without turns, which no agent does. The benchmark now runs the agent's outbox and spool.

**Fix.** A station sends late reports only while it has less in flight than it hears in a second, or than 64. Fresh reports keep the whole window.
The options were tried on a fake clock, with 150 real stations and the real controller of a node that takes 2.7 times their traffic:

| option | longest wait of a new report after 10 s shut, ms | |
|---|---|---|
| None | 4,608 | It is 72 after 1 s shut, and 1,584 after 5 s |
| The window doubles at once after a refusal | 4,320 | I had wrongly blamed its slow growth |
| Late reports fill the window up to 64 | 576 | A very busy station's fresh reports fill that, so its late ones never go |
| Up to a second's traffic (chosen) | 1,152 | I had hoped for under 1 s. The test allows the 1.5 s of a passing peak |

**Tests.** `TestNewReportsAreNotHeldUpWhenAClusterOpens` fails without the fix, and `TestLateReportsCatchUpBesideFreshOnes` with the fixed 64.

**Not shown.** A repeat with 27M meters, on seed 60701, opened about 235 s after the loss. A time limit that I had set too short ended it 239 s later, before the stations had caught up, so it gave no waits.
A control on real nodes, with nothing heard in the outage's last 11 s, was lost in the same way.

## The surge and the peak after the fix

Commit 3f3d1d7e, which lacks the fix, and eb0e630d ran in turn on a fresh 32-core virtual machine. Other changes lie between them too. The fleet is half of the manual's, to save time, so the manual keeps its figures.

    run="reweave sim run --profile lean --cores-per-node 4 --meters 4500000 --timeline 5s --second-passes 3s --seed 98101"
    $run --scenario storm --duration 30s --rate 90000 --noise 0.25 --kill-at 10s
    $run --scenario normal --duration 20s --rate 340000 --drain 40s

| seeds 98101 to 98103 | 3f3d1d7e | eb0e630d |
|---|---|---|
| Surge: refused | 0, 0, 0 | 0, 0, 0 |
| Receipt p99, ms | 294, 294, 368 | 250, 266, 286 |
| Delivery p99, ms | 720, 685, 803 | 666, 678, 691 |
| Failover, ms | 629, 783, 771 | 565, 521, 705 |
| Recovered, % | 64.3, 64.4, 63.9 | 64.4, 64.4, 64.3 |
| Peak: refused, millions of 20.1 | 1.9, 2.9, 3.0 | 1.1, 1.1, 0.9 |
| Receipt p50, ms | 1,222, 1,216, 1,555 | 1,389, 1,325, 1,184 |
| Receipt p99, s | 25.4, 29.3, 30.1 | 28.9, 30.3, 27.9 |
| From the load's start until nothing was owed, s | 39.6, 44.5, 42.7 | 41.8, 43.2, 40.4 |
| Recovered, % | 35.9, 34.1, 31.1 | 33.1, 33.8, 34.0 |
| Never acknowledged | 0, 4,847, 719 | 4,770, 4,112, 0 |
| Load late, p99, ms | 324, 13, 93 | 22, 16, 13 |

Every audit was clean, and nothing measurably regressed. The peak has under half the refusals, and its other medians lie within the older commit's range. The host was short of CPU in that commit's third run.
Most runs ended with second passes still owed, so the recovered shares leave those out.

The reasons for refusals were not kept. By the load generator's code, the reports that were never acknowledged found their station's queue full, since it has no spool and no run reached `--drain`.
