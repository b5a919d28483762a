# Can the faster CI lose a failure?

A model that wrote none of them checked the changes to [CI](../ci-time.md) and [the fault tests](../fault-tests-time.md), from 0dcef1fb to a593625b.

## What still runs

Of the 2,712 test functions at 0dcef1fb, one name is gone. `TestDraftsOfTheSecondLevelOpen` was an expected failure, and two ordinary tests of the migration replace it.
`.ci/run` was run with stand-ins for `go` and the other programs, which logged their arguments. All 159 packages run at full size without the race detector, and all run with it, at the sizes in [testing.md](../../test/README.md#the-race-detector).

## Deliberate failures

| failure | result |
|---|---|
| A stand-in fails, in 23 places in turn, which cover every step but the installing of packages | Each run exited with 1, and named the step. |
| `chrt` is refused | **The run passed**, with no linter, no planted bugs and no full test of the packages that compute. |
| A fault test's process reports an error, also in a cleanup, or panics, is killed with or without a cluster, exits early with 0, or lacks the test | Each failed its test. |
| The test that holds the whole machine dies | It failed, and the others then started. |
| A test has no line in `costs.txt` | It ran, as did all of the above. |
| A fault test's process skips it | **Nothing in CI's output said so.** No test does that today. |
| A planted bug is never switched on | Its hunt failed. With the switch, the first seed caught it. |
| The locks are taken out of `core/shard/table/image.go`, the inbox of `core/search`, or `core/history/learner.go` | With CI's flags and the short size, each package's own tests reported the race. For `history` only `TestConcurrentUse` was run to its end, since the package passed this check's limit of 100 s on two busy cores. |

The hole behind `chrt` was older, but more steps now lay behind it. A bare `wait` ignored each job's status, so a job that never reached its step, or was killed, recorded nothing.
The script now waits for each job by its id, and the same run fails. A skipped fault test now prints its name.

A hunt passes over a seed that fails without its bug too, and no other test runs the mixes. So each of the 11 ran with no bug, on ten seeds, or nine for `removals`. All 109 runs passed.

## The manual

`known-issues.md` named three builds by their commits, since the test knew only those in the table of releases. It now takes every commit on that page.
`formats.md` lacked where epochs are stored, and `meters.md` that passing keys on needs every shard.
