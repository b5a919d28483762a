# A check of flagged renewals, and of three changes to tests

A model did this on a shard's own code and in the simulation. Nothing ran on real processes or on release 0.6, since each case takes days.

## Flagged renewals (bf26cd31)

It ran 24 cases of an heir and 12 of a returned meter, with and without the rule. They varied guessed times, fast clocks at the erasure, and the order of another meter's erasure. The rule withheld no reading that came without it.
By reading, a neighbour's key has another print, so no mark covers its frames, and all that the rule consults is replicated. The followers agreed in each case.

The cases showed two older bugs. [One](../bugs/erasure-ends-an-heirs-wait.md) is fixed, and [one](../bugs/renewal-passes-a-handover.md) is open.

## The simulation's new tests (c7eee966 and 4b85793b)

| test | seeds that passed | with the race detector, one seed |
|---|---|---|
| `TestASuspendedSessionsFramesWaitWhileItIsCold` | 29 of 32, and 60 of 60 once [its bug](../bugs/slow-leader-ends-a-grace-early.md) was fixed | Passed |
| `TestCopiesThatLookForeignFollowTheirGatherer` | 15 of 15 for each node | Passed |
| `TestRepairsOutlastAShardThatWaitsBesideACutLink` | 60 of 60 | Passed |

Their seeds are fixed and their time is simulated. Neither commit changes the traffic of another test. The planted bugs were not run.

## The property test's excuse (55481339)

It excused the readings of intact frames, which the listed bug does not take. It now excuses only their verdicts, which that bug does withhold.

## Leads

A leader still compares reports' times with its own time of day in `retry/attempt.go`, `leader/drift.go` and `leader/present.go`. One wrong clock may change how far it searches, or how it bounds a guess.
