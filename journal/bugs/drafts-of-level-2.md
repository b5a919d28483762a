# Disks from between 0.2 and 0.3 did not open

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
| Tell those three apart by other files | Not built for a node, but the migration checks the log's names. abef19f writes `models`, and gives its log's files longer random names. But later releases do both too, and neither travels with an entry that is sent to another replica. |
| Have the operator name the build | Not built. Nothing could check the answer, and a wrong one repeats readings in silence. |
| Replay the log of 6699bf9, which its layout does identify | Not built. It needs a second reader of entries, and that build's rules inside the counters, puts and kept frames that all other data uses. Its backup gives the same state without them. |
| **Refuse the disks, and leave them whole** | A node still does. For a while it was all that the first three builds got. |
| Pose as a wiped replica, and take the running program's snapshots | Not built. It needs no source, but it needs those builds' mesh and election protocols in the product, and it changes the old cluster's membership. |
| Add the backup service to each build, and restart the nodes with that | Not built. A wrong build would then run on the only disks, and serve its readings to consumers. |
| Compile an exporter into each build, and have it pick the longest log | Not built. That repeats the rules for lineages, damaged logs and changes of members, which the build's election already has. |
| **Compile an exporter into each build, and let it elect on copies** | Chosen, as `reweave-migrate`. |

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

## The migration

`ops/migrate` takes the commit from git, adds an exporter's files and changes none. The exporter opens copies of all nodes' disks in one process, and runs one group at a time until it has a leader. No machine proposes anything, so held reports stay held.
The state of 8d0579b and 79bbf05 is that of level 1, and is written so. That of abef19f is written as 6699bf9's, with one opening account. So the product gained no converter and no old rule.

The output goes straight into a restore that knows that nothing came after it. A plain restore assumes that subscriptions were sent all that it has. With that assumption put back, MQTT got 1,200 of 1,440 readings.

**Which build?** A program from `git archive` has no commit in it, and its bytes depend on the compiler. But it has a line for each function, and all of those must lie within their declarations in the commit's source.
Of the 12 commits within two of the four, 11 were refused. The other changes no Go file. abef19f was also recognised when stripped, position-independent, or built without inlining. A commit that moves no function's line would pass for its neighbour.

**Is it the disks' build?** 8d0579b and 79bbf05 may stand for each other, since both refuse a `spread` meter before the log. 6699bf9's entries parse only in its own code. That leaves the first two against abef19f.
A checkpoint of level 2 that has a session loads in only one of them. Without one, each node's vote is the name of the log file with its newest entry of level 2, which has 32 random bits or 64.
The newest file would not do, since this release leaves one at each refused start. `models` would not either, since it is written only once a minute.

That vote alone was wrong in two cases, both only before the first such checkpoint. They were thought narrow, but each showed at the first try:

| case | what the vote did |
|---|---|
| 0.2 imports 100,000 meters, which leaves two spare files. abef19f or 6699bf9 fills one under its old name. | It refused the right program, and asked for another. On abef19f's disks it took 8d0579b, and 720 readings became 600 in silence. With no `plain` meters or strangers, every entry parses in both. |
| abef19f is started on the disks of 8d0579b. It serves 720 readings for 600, and stores nothing. | It refused abef19f, whose offsets the cursors had, and took 8d0579b. |

| option | result |
|---|---|
| Vote by the file with the newest election | Not built. By reading, this release can elect while it replays a long log, before it exits. So 8d0579b's true program could be refused. |
| Refuse the first two builds where `models` exists | Not built. It would send a cluster that went back from abef19f to the wrong program. |
| Migrate as both, and compare | Not built. Where they differ, it still cannot say which is right. |
| **Let either trace speak for a later build, and against none** | Chosen. The operator's program decides wherever the disks allow both. |

The price is that abef19f's program may now pass on 8d0579b's disks that have such a trace. The mistakes that pass are the known issue `migrated-as-another-build`.
A later build that was killed on spare files before it wrote `models` is still refused, and the message now says to run it a little longer.

| check, on each of the four commits | result |
|---|---|
| `TestDraftsMigrate`: the log of two meanings, a lagging node, three consumers that are behind, a spool, and a kill | PostgreSQL, MQTT and `tail` each had all 1,440 or 1,300 readings once, at their old offsets, with no import or admission. After repeats, late and kept frames, the final level and a kill, they had 1,800 or 1,920. The old files' hashes were the same. Each unlike build, a running node and a missing disk were refused. |
| `TestDraftsMigrateFromCheckpoints`: 100,120 sessions, a trimmed log, and a node that needs snapshots | 7,200 readings came once. A missing feed was refused. At first the exporter of the later two panicked as it sent a snapshot. |
| `TestDraftsMigrateAmongOtherReleasesFiles`: a cluster of 0.2, upgraded, and then ten refused starts | It migrated, and each unlike build was refused. |
| 2,325 snapshots from the shard tests of 8d0579b and abef19f, exported once by hand | All opened with the same totals and 618,802 sessions. The invariants held at levels 2 and 5. |

`TestTwoDraftsMakeOtherReadingsOfOneLog` now goes on to migrate the log that both builds have written, as abef19f's. `TestTheDisksOfDraftsMigrate` in `test/formats` migrates frozen disks in every full run of the tests, in 14 s on two cores.
The first version locked the wrong directory, and so would have copied a running node's disk. A unit test found that. No fleet larger than those above was migrated.

**An interruption.** SIGHUP or SIGKILL left the copies beside the new directory, with the keys in the clear. A second try was refused, and never deleted them. They now lie in the scratch directory that `restore` also uses.
A hangup deletes it, and so does the next try of either command, which holds a lock. `TestAnInterruptedMigrationLeavesNoCopies` failed before that.

| further check | result |
|---|---|
| `TestGrownDraftsMigrate`, on all four: under load, three nodes are added and one is removed, and all are killed as a drain begins | PostgreSQL and `tail` had each reading once. |
| By hand, on 8d0579b, abef19f and 6699bf9: five nodes, killed under load after a drain or 0.4 s into it | The same. No new file had a meter's key in the clear. |
| By hand, on those three: 120 damaged copies a second before the kill, and a second copy of each after the migration | All 120 readings came once, and every report had a verdict. Such second copies alone gave 44 or 45. |
| By hand: all four stripped, and also with `-trimpath` and no cgo. abef19f also for arm64, with `-cover`, and linked externally | Each program was recognised. |

## The refusal

Reading the code showed a worse path than the panic. A checkpoint with such a head counted as damaged, although its checksums held, and its replica would have waited to be rebuilt from others that were just the same.

Now an entry or a head of level 2 that cannot be parsed counts as another release's format. The node exits with a message that names those builds, and says what to do.
An entry that cannot be read ends the process at once at any level, as the panic did, because an orderly stop could save or serve a half-applied one.

`TestDraftsAreRefused` in `experiments/releases` starts this release on the logs of the four commits, and on the checkpoints of one. Each commit's own program then took its disks back, and delivered every reading once.
At first one run in seven failed there. A node had raised the cluster to level 4 in the moment before it exited, and then no program could open the data. Now a node does that only once it has read all of its own, and 18 runs passed.
`TestANodeLeavesADraftsDataToTheMigration` holds a node to its refusal.
