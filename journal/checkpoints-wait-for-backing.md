# No checkpoint passes what too few replicas can apply

## The problem

Beside a gap, an entry commits on two logs, but only the leader can apply it. Once the leader had cut its log, what the entry gave was in its side files alone.
Two expected failures showed the cost, each with only one bad disk: [readings were lost](bugs/snapshot-drops-last-entries.md) if that feed was damaged, and [a split's children](bugs/L16-children-on-one-disk.md) were on one disk.

## When to refuse a checkpoint

| option | result |
|---|---|
| A leader defers while it knows of a voter with a gap. | A trial took the split to two disks in 5 runs of 5, against none of 3. But a new leader, a follower and a restarted replica know of no gap, and with five voters a follower's checkpoint matters too. |
| Store "a gap is open" in the log. | Not built. It needs a format level, and the note must be durable on every whole replica before the first entry commits beside the gap. |
| **A checkpoint needs proof that its entry is backed.** | Chosen. Heartbeats carry the last backed entry already, so nothing new is stored or sent, and no size of group is assumed. |

A follower hears of backing up to a heartbeat after it has applied an entry, so under load it is never backed at the moment of asking. It therefore captures its image first, and waits up to 0.5 s for the news.

The price of asking for proof is a group with no leader, which cannot get it. Its few entries would hold the log of every group on the node, so one shard's outage would spread.
It copies them forward instead, as a parent of a split did already. At first it did so at once, which made a sound restart copy its log, or warn of it, before the first election. It now waits 5 s. A child now saves the state of its birth, which needs no proof. Otherwise a restarted child with no leader could have held its parent for good.

## How to make the readings again

| option | result |
|---|---|
| Stop the replica, load the checkpoint and replay, as after a crash. | Not built. It is the only whole replica, so the shard would stop, and its feeds' ends would move back under their readers. |
| **Replay into a second state, and store only the blocks that are damaged.** | Chosen. Every replica makes the same blocks, so this is one more source for the mending that exists. The shard serves meanwhile. It takes the memory that receiving a snapshot does. |

A snapshot never has a hole past the sender's checkpoint. If the checkpoint is unreadable too, the gap stays open until the absent node has applied the entries and mended the leader.
Should that node be lost as well, two disks are bad, and the group ends in a full disk with an alert.

## Tests

Each of these fails with its part of the fix taken out: `TestASplitThatFollowsAGapAndACheckpointReachesTwoDisks`, `TestEntriesAfterAGapOutlastTheLog`, `TestAGroupWithNoLeaderKeepsItsEntriesAndLetsTheLogBeCut`,
and on whole nodes `TestReadingsAfterAGapAreRemadeFromTheLog` and `TestReadingsThatCannotBeRemadeWaitForTheNodeThatIsAway`.

The old form of `TestEntriesAfterAGapOutlastTheLog` set a flag to say that a snapshot with holes had filled the gap, which is what can no longer happen. Its machine has no feeds, so the two tests on whole nodes took over that half.
Two other tests waited for such a snapshot. They now lose a file from before the gap.
`TestTheSameDamageToEveryFeedErasesNoShard` stopped losing any reading, since all three nodes made them again. That is now a test of its own, and the old one spoils the logs too.
