# Mislaid checkpoints, rot in saved state, and history lost to a snapshot

[The list of deletions](deletions.md) left these three unproved. Each was reproduced on whole nodes in the simulation, by running its test with the fix taken out.

## A checkpoint or a table is missing on every node

Each replica cut its log. With the files put back, four seeds of five waited for ever, and the fifth went on without readings that a consumer had been given.

| option | result |
|---|---|
| Refuse to start. | Not built. One node's lost file is far likelier, and heals by itself today. |
| Stay silent, and write nothing. | Not built. After a power cut, an election needs this replica's vote, and a vote is a record. |
| **Go on as an empty replica, and keep the old records.** | Chosen. A record whose log ends before the last one's began shows the cut, so no format changes. A start whose checkpoint fits the shelved log takes it up again. |

The records are kept only while the group has no leader, or a full disk could keep the replica from taking the snapshot that would free it.

Keeping the log was not enough. An operator puts the files back one node at a time, and the first may have the shortest log. The other two judged it only by their commit indexes, so they elected it, and acknowledged readings were lost in 2 seeds of 10.
Judging by the end of the shelved log would have been safe, but one such replica with an uncommitted entry could then block every election after a power cut. So its vote counts as blank when its shelved log is the better one, and an election counts one blank vote at most.

Tests: `TestFilesThatEveryNodeLackedCanBePutBack`, `TestCheckpointsThatEveryNodeLackedComeBackOneByOne` and `TestALogWhoseCheckpointsAreMislaidOutlastsTheOtherGroupsWrites`.

## Nothing read checkpoints or tables but a start

With the same file spoilt on every running node, a power cut ended the shard on every seed. A node now reads one checkpoint every 5 s and 1 MB of tables a second, and saves a damaged replica again from memory.
Fetching from a peer would not do, since replicas' files differ. A pass over 9 GB of tables takes two and a half hours. Test: `TestSavedStateThatRotsIsSavedAgain`.

## A snapshot made its receiver drop history

A feed has one start, so a snapshot that began past the receiver's end took all its confirmed readings, even if the sender had only lost its oldest files.
Always keeping them would have made every long absence look like damage, since a receiver asks for only so much history. So it keeps them if they have not expired and the snapshot is smaller than it asked for.
What lies between is mended like any hole. If every other replica has trimmed that, the older history goes as before. Test: `TestASnapshotTakesAwayNoHistory`.
