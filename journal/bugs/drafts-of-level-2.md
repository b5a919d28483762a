# Disks from between 0.2 and 0.3 do not open

**Found** when each commit that brought a format wrote fresh data, and this release was started on it. On the disks of 8d0579b, abef19f and 6699bf9, every node panicked with `log entry: malformed record`. So did 0.3 and 0.5.
The frozen samples could not show it, since the first of level 2 were made for 0.3.

**Cause.** 8d0579b gave level 2 its version numbers: 3 for entries, 5 for snapshots and 6 for checkpoints. The layouts and rules then went on changing under those numbers until 0.3.

| commit | its entries | its rules | backups |
|---|---|---|---|
| 8d0579b and 79bbf05, whose shards are the same code | Plain operations | Those of level 1 | None |
| abef19f | Plain operations | Gaps, digests, twins, tombstones and kept frames | None |
| 6699bf9 | Two rings of phrases | Those, and accounts | Yes |
| d50e014, which is 0.3 | Phrases, and headers as steps | Wider digests, and other rules for owed counters and for a put | Yes |

| option | result |
|---|---|
| **Convert the snapshots in a backup** | Built, in 270 lines. A backup has no log, so no rules are involved. |
| Open the checkpoint of a node that was stopped in order | There is none. These builds make one only as the log grows. After 600 or 720 readings and SIGTERM, a node of each of the four had no checkpoint and no feed file. |
| Replay, and check the result against the feeds | The same run rules it out. A feed's newest records exist only as the log. |
| Replay by whichever layout parses | Unsafe for the first three, as below. |
| Tell those three apart by other files | Not built. abef19f writes `models`, and gives its log's files longer random names. But later releases do both too, and neither travels with an entry that is sent to another replica. |
| Have the operator name the build | Not built. Nothing could check the answer, and a wrong one repeats readings in silence. |
| Replay the log of 6699bf9, which its layout does identify | Not built. It needs a second reader of entries, and that build's rules inside the counters, puts and kept frames that all other data uses. Its backup gives the same state without them. |
| **Refuse the disks, and leave them whole** | Chosen. |

## One log gives two sets of readings

In `TestTwoDraftsMakeOtherReadingsOfOneLog`, 120 meters send the counters 1, 60, 120, 180, 20 and 181 to 8d0579b. It logs the frames with 20, but delivers none, since they are below its window. That makes 600 readings.
Its nodes are stopped in order, and abef19f is started on their disks. It reads every entry without complaint, and delivers the frames with 20, since it keeps gaps open. That makes 720, and every later offset moves.
A consumer that goes on from its cursors gets 120 readings a second time. So any one choice of rules is wrong for the other build's disks.

## The backups

The first version of this entry said that no safe fix exists, and that was wrong for backups. `core/shard/draft` rewrites a snapshot of 6699bf9 as that of 0.3 while `restore` reads it. No node's path calls it.
It knows such a snapshot by parsing its head to the last byte, which no head of 0.3 can pass. Eight parts differ, and the package lists them. One shows in no size: the directory's divider had another id, so a pending session would have become the current one.

Only the digests are dropped, since their hash changed. They choose a verdict's reason, and no counter depends on them. So a further copy of a frame from before the backup gets `counter_used`, as it does after level 1.

| check | result |
|---|---|
| `TestTheFirstBackupsRestore`, on real processes | The backup had 900 readings, of which PostgreSQL lacked 100, and 180 kept frames. PostgreSQL and `tail` went on from their cursors, and had all 1,080 before any was sent again. After repeats, late frames, the final level and a kill of all nodes, each had 1,680 once. |
| 934 snapshots that 6699bf9's own shard tests wrote, converted once by hand | All opened, with the same totals, accounts and 143,200 sessions. The invariants held at levels 2 and 5. |
| `TestAShardOfTheFirstBackupsGoesOn` | Its frozen shard also has a tombstone, a pending session, a held copy and counters that are partly paid. |

## The refusal

Reading the code showed a worse path than the panic. A checkpoint with such a head counted as damaged, although its checksums held, and its replica would have waited to be rebuilt from others that were just the same.

Now an entry or a head of level 2 that cannot be parsed counts as another release's format. The node exits with a message that names those builds, and says what to do.
An entry that cannot be read ends the process at once at any level, as the panic did, because an orderly stop could save or serve a half-applied one.

`TestDraftsAreRefused` in `experiments/releases` starts this release on the logs of the four commits, and on the checkpoints of one. Each commit's own program then took its disks back, and delivered every reading once.
At first one run in seven failed there. A node had raised the cluster to level 4 in the moment before it exited, and then no program could open the data. Now a node does that only once it has read all of its own, and 18 runs passed.
`TestDraftsOfTheSecondLevelOpen` is the expected failure.
