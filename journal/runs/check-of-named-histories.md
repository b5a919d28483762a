# A check of named histories and of the shut cluster

The tester was a model that wrote none of the code. It read all of it, and ran real nodes and PostgreSQL.

## Finds

- [A table skipped a newer backup's readings](../bugs/confirmation-of-another-history.md), in two ways.
- [A node that was given up made `tail` repeat readings](../bugs/given-up-node-still-answers.md). Two such nodes can still acknowledge reports.
- [`finalize` stranded a lost split](../bugs/finalize-strands-lost-split.md).
- [A witness that was behind was told of no loss](../bugs/restore-hides-what-it-forgot.md), and `cluster recovered` could leave out a new name.
- [A cut-short `accept-loss` left a revocation undone](../bugs/accept-loss-revives-barred.md).

## Tried, with no find

- `accept-loss` was killed as its history began, alone and with its survivor, and run again.
- Five nodes under load lost two, and two more while shut. A table, a subscription and `tail` each got all 6,000 readings once.
- The manual's restore was typed out, with meters and readings from after the backup. The forwarder and the subscription were ca0658d6's, and in a second run the backup was too. Nothing was repeated.
- `tail` ran through three restores, of which the second was of too old a backup.
- Lost nodes started while the survivor ran. They exited, and no acknowledged reading was missing.

These were not run: Kafka, splits between restores, a real `sync`, a full disk, skewed clocks, and a large fleet.

## Changed tests

| test | verdict |
|---|---|
| `TestAFinalUpgradeNamesARestoreThatHadNoName` | It is as strict from level 5 on, and uses real nodes. Nothing tells two such restores apart before that |
| `TestACursorOfAnotherHistoryIsRefused` | It is stricter, with the same salt and five more cases. It did not cover confirmations |
| `TestAnAcceptedLossJoinsTwoDamagedSurvivors`, `TestAFetchKeepsItsPaceAfterLostReplies` | Both are stricter, and run on many seeds. Survivors that elect nobody now have an expected failure |
| `TestTheLossOfAnEarlierErasLastReadingsShows` | It is stricter |
| `TestAfterALossEvenAnUnharmedShardsChildrenBeginInTheNewestEra` | It has the same judgement, and checks its new staging |
| `TestLostNodesBringBackNoSplitThatTheSurvivorMissed`, and the two deleted tests of regaining | They are right for level 5, but left level 4 with no test, where a find lay |
| `TestAParentThatBeganAgainEmptyBeginsNoChildThatHasServed`, `TestAParentWithSessionsBeginsNoChildThatHasALog` | They were deleted by mistake with their file. Both are back unchanged, and pass |
| `TestAcceptLossRestartsAClusterThatLostTwoDisks` | It is as strict. The lost disks must now serve, where they had to be set aside |
| The tests of the shut cluster's six bugs | Three demand the same, on real nodes. The others demanded names and holders that no cluster can know, and now demand a refusal that says so |
| The tests of what a consumer has missed | They demanded silence about the witness, which was wrong. They now demand the notice |
| The scripts that restore or accept a loss | They only gained the two commands that open a cluster |

Promise 3 now asks a program to store a history's name with its cursor. One that does not is refused, and never served wrongly.
`restore-repeats-unwitnessed` and `loss-revives-stations-and-nodes` rest on facts that no survivor has. The second could be closed only by having the operator admit each station by name.
