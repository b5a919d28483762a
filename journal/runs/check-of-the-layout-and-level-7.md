# A check of the layout and of level 7

The checker is a model that wrote none of this code. It read 99b8bb7c for a few minutes, and built and ran nothing.

## Does the page on architecture say where a change goes?

It answered from [that page](../../docs/architecture.md) alone, and then looked at the packages.

| change | its answer | the code | what the page lacked |
|---|---|---|---|
| A forwarder to AMQP | `edge` | `edge/forward`, and a command in `cmd/reweave` | Both names. |
| A meter's usual data rate, as a hint | `derived`, read by `repair` | The same | Nothing. |
| A rule for forgetting a counter | `shard/counters`, and a level | The same | Nothing. |
| Giving up leaders on a nearly full disk | `cluster`, told by `node` | `cluster/fitness`, which does so already for a full one | That name. |
| A step of a removal that tells another shard | `meters`, a command and a level | `meters/registry` | That shards never call each other. |

Each folder was right. The page now has what it lacked.

## Changed tests

These are the changes from 2366b38e on. Renames of "mark" to "pledge" were filtered out by a script, and most wholly new tests were not read.

In `test/faults` only imports changed. No simulation has a looser limit, timing, workload or seed: the rigs gained options, and a station no longer wraps a wait of 49.7 days.

| test | verdict |
|---|---|
| `TestWhatProvesAConformantFrame` | **Looser in one case.** A hidden flag with a whole MIC was recovered, and is now given up. Another case is now recovered, and a new test tries every header. |
| `TestFlagsAmidDamageAreTakenForUsualInAFleetThatSetsNone` | Gone with its rule. The table has a like case. |
| `TestHeadroomGrowsOnlyWhereItPaysAndFits` | **A larger allowance:** 7/6 GB beside 12 GB live, where it was 384 MB. |
| `TestTheLimitLeavesTheHeadroomAtAnySize` | **Narrower.** Its bounds now hold only on a full machine. The limit must still fit in memory. |
| `TestANodeThatStaysSlowLosesReplicasAndTheCopyingEnds` | **Another workload.** The node gives up two steps for each replica, not one, and has half the speed. Its replicas must be back in 11 minutes, not an hour, but only once it has its speed again. |
| `TestWithNoForwarderALongOutage...` | It was expected to fail, and now passes, with a kill. It drives the resender at 100,000 frames a second, and no longer a whole agent. |
| `TestAnAnswerToAnOvertakenFrameProvesNothing` | Stricter. Its known bug became ordinary cases, which set the new mark by hand. |
| The renewal past a handover | Stricter at two days. The expected failure moved to eight. |
| `TestFreeze`, `freezeGap` | Hopeless copies have strangers' keys, and the gap is awaited. Both only make stored data. |
| The stored snapshots | Those of level 7 come from a peer of level 7. As strict. |
| `TestEveryWidthGivesThePortableBits` | The elimination's part moved to `repair/gauss`, with the same comparison. |
| `BenchmarkStorm` | A third of its copies now lag, so its figures do not compare with earlier ones. |
| The others | As strict or stricter: new signatures, paths and cases. |

[Two testers' scripts](../bugs/adapted-scripts-0.8.patch) were adapted.

- `second-pass-floods-the-search` is **looser on rate**: its limit of 5,760 reports a second has gone, and six clean frames now precede each damaged one. It now fails on any late repair, or if reports are searched three times over.
- `handover-before-upgrade-takes-reports` upgrades from 0.7, and no longer from an earlier release.

## The promises

They have **narrowed by one sentence** since 8c77367e: "A device that the cluster does not know has no spool" (eb2880f7). An agent of 0.7 spooled every frame that its network server missed. Within `--prefix`, while a forwarder runs, such a device's frame is now tried for 10 s. The page says that the known issues list each such case, and the checker found no row for this one.

## Switches

| new, and off by default | its comment |
|---|---|
| `sim run --tape`, `play.Config.Tape` | The field has the gain, why it is off, when to use it and its entry. |
| `REWEAVE_NO_FULL`, in the C encoder | It had none, and now has all four. |

The other new flags, fields and variables are inputs, wiring or choices of a test's load, such as `--fleet-key`, `REWEAVE_TAG_KEY`, `--slow` and `--crowd`. No new build tag is a switch. They were found by comparing names, so one that shares an older name could be missed.

## Five fixes

The checker found no new way to lose a reading or deliver a wrong one.

| commit | notes |
|---|---|
| d339ccf8, readings out of turn | The mark needs level 7, and the packer and the API mask it out of the profile. It sees only the last 128 counters, so it would miss a later reading if an import has since raised the counter by more. An answered backlog is still confirmed unless a time speaks against it. |
| c9df3894, renewals | Both new rules need level 7. An erasure leaves all unproven kept frames at its address to expire, a neighbour's too. |
| 858e03ac, missed frames | The directory is removed only when nothing is parked or being sent, and a failed read stays parked. Frames that find no room are counted. |
| f89a793f, clocks | The check and the use are under one lock. |
| 432fa95d, a starved leader | It changes when a leader is given up, and no rule of votes or commits. |

At 99b8bb7c, four known issues had not caught up with the code. `late-gateway-frame-is-confirmed` and `hidden-flag-in-a-conformant-frame` are listed with no expected failure, which `test/manual` requires. `no-forwarder-drops-missed-frames` and `renewal-passes-a-handover` describe the bugs as they were before their fixes.
