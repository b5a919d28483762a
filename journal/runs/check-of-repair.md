# A check of backlogs' repair and the faster search

The tester was a model that wrote none of the code.

## What it found

- [A shard that was split kept its bookmarks](../bugs/split-keeps-bookmarks.md). That is fixed.
- The two changes together gave a leader's `term` 41 methods, which failed a test. One has moved.
- `sim run` began to measure while its own import's passes were still owed, and a sweep can read every verdict of the earlier readings. By arithmetic that is up to 20 s of CPU for 27 million meters. A run that registers a million meters now waits for those passes first, which took 24 s. That was checked by one run, and has no test.
- The wait for second passes made a small `sim run` 6 s longer, or 12 s with a node killed. Two tests of commands that do not need it now turn it off. The demo does not wait.

## Changed tests

| test | verdict |
|---|---|
| The `ample` rig sets `IgnoreDrift` | It is sound, since that rig needs each address to be independent. Its tests no longer reach drift, but the other rigs and the simulation do. |
| `TestOnlyDeliveredReadingsTeach` | It is as strict. The count is still exact, and the new lesson is of an overtaken reading that was delivered. |
| `TestKeysFindALoneCopyWithADamagedAddress` | An expected failure became a demand, through faults. It buries the copies for 3 s instead of 5, and no longer tries recent ones. |
| `TestCopiesThatShowTheFrameBetweenThemNeedNoPrediction` | It is as strict, and counts the decoder's work. |
| `TestAFloodingStationGivesFewLessons` and the tests of passes | They only follow new fields, or add cases. |
| A test of `benchmarks/outage` that allows 10 points | The tester found no test that runs this benchmark. |

## What found nothing

- All shards were split while a day's backlog of 2,000 `full` meters drained into three real nodes. The audit was clean, and 97.5% were recovered, against 97.8% with no split.
- In one storm, `sim run` gave a `recovered_share` of 99.30%, against 99.32% for the release before. That share counts only readings within 10 s, and the CPU is read before the wait. Runs with a killed and a frozen node passed their audits.
- The tests of `frame` and `infer` pass with `purego`. Those of the historian, the bookmarks and the search pass under the race detector.
- By reading alone: bookmarks, drift and the decoder's kernels change only what a leader proposes. A removal drops a session's bookmarks. Their number is bounded, and they and the annex are given back. Inherited traces add at most 512 KB to a put.

## What remains

- In those two drains, the meters' first live readings with no clean copy were recovered in only 69 of 82 cases, and 64 with the split. The cause was not traced.
- Nothing was run with a restart during a drain, an erasure during a rejoin, a noisy backlog, or more than three nodes.
