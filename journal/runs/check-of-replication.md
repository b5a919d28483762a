# A check of checkpoints that wait, shelved logs and the scrub

The tester was a model that wrote none of the code. It found [a shard that stayed stuck beside a gap](../bugs/rotten-log-beside-a-gap.md), and [two faults of the scrub](../bugs/checkpoint-put-back-passes-the-scrub.md).
Each showed on real processes, passed without its trigger, and passed after its fix.

## Changed tests

| test | verdict |
|---|---|
| `TestEntriesAfterAGapOutlastTheLog` | It is stricter, since it allows no snapshot and adds restarts. But its simulated host has its own copy of the rule, so only the tests on whole nodes check the real one. |
| `TestASplitThatFollowsAGapAndACheckpointReachesTwoDisks` | It is as strict. Its staging still waits for a checkpoint to be due. |
| `TestAnEmptyNodeJoinsThoughItKnowsNoPeerNorItsOwnPort` | Its limit is the same. It no longer covers a credential with no address, whose node cannot know its port and says so. |
| `fillGapWithAHole` | It is as strict. The case that it gave up has tests of its own. |
| `TestTheSameDamageToEveryFeedErasesNoShard`, `loseFirstReadings` | They do more damage, and demand the same. |
| `TestStarvedNodeKeepsItsGroups`, `TestOverload` | Their pauses, loads and limits are the same. Their raised priority takes root. |
| `TestASnapshotsSenderFallsSilent` | It is as strict. The third node is slow only until the fault. |
| The mesh's names in `test/formats` | The stored bytes and the demands are the same. Level 3's name is gone, since only the release before may run beside this one. |
| What `-short` leaves out | Only tests of whole clusters, and most seeds. The full suite is unchanged. |

The table of levels was read with a shard's head, image and migrations. Each image has a version of its own, and an unknown level, version or section is refused.

## What found nothing

- A scratch build remade the feeds every few seconds in the simulation's random runs, with erasures and second passes. All 7,631 blocks equalled the real ones. Three seeds ended early, at a check of the accounts that failed without that build too.
- After a split, three real nodes restarted without their tables, or without their checkpoints. With the files put back, all 720,000 readings came.
- A snapshot to a node that had been away, with history bounded by size, raised no false alarm.
- With 256 shards on small disks, the log grew no longer than the release before let it. The disks filled in both runs, so this says nothing of high rates. A follower's checkpoint waits up to a heartbeat, which may matter with many hundreds of shards to a node.
- The race detector passed on `internal/replica` without its simulation, and on `internal/server/hosted`. So did 13 fault tests of bad and full disks.

## What is open

`TestHistoryOutlastsFaults` failed twice of two, with readings that its audit called wrong. Those examined were dated in the storm before, so a second pass may have delivered them rightly. That was not traced.
`TestTwoDamagedFeedsBesideADeadNode` and `TestStalledConsumerFillsOneDisk` did not end within the 150 to 200 s that they were given on busy cores.
