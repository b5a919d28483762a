# The old levels leave the program

## The problem

Release 0.7 could apply a log of any of six levels. That took 225 tests of 73 named rules, and nine `legacy.go` files. Each change to a shard had to
give the right bytes under all six, and seven open bugs existed only at old levels or with old programs. Levels 1 to 3 took no reports any more, and
were there only to replay disks.

The promise that stayed is that no stored data becomes unreadable.

## The options

| option | what it costs | outcome |
|---|---|---|
| Keep every level. | Every later change pays for six sets of rules. | Rejected. |
| Keep readers of old checkpoints, and drop only the old rules. | A disk has entries after its checkpoint, and those need the rules. The readers alone open nothing. | Rejected. |
| Build an offline converter from 0.7, with added files, as `reweave-migrate` does for the drafts. | It must find the committed end of each log across all the disks, so it stops the cluster. It would be new code that reads old formats. | Not built. |
| Let a node of 0.8 drop an old replica, and fetch it from the others. | It changes the disk, and loses the shard if all three replicas are old. | Rejected. |
| Let release 0.7 itself be the migration. | The operator builds 0.7 and waits. | Chosen. |

Only the last was built, since it needs no code. Release 0.7 already opens every older disk and backup, and its released program is the one that was tested on them.
`ops/migrate`, its command and `shard/draft` now exist only at that commit, and `deploy/build-release-0.7.sh` builds them.

## A final cluster still has old bytes

The first guess was that "final at level 6" is enough. It is not. Finalizing adds one entry to each shard's log, and the checkpoint and entries before it stay.
The stored cluster of 0.6, made final by 0.7 and started at once with 0.8, has level 6 in its topology and level 5 in its replicas.

Release 0.7 has no command that writes a checkpoint. But it replaces its whole log when the oldest file is two hours old, so that erased data leaves the disk, and that
checkpoints every group. The wait is at most six hours. It goes by the files' times, so `touch` and a restart cut it to a minute. The manual gives both, and the tests use the second.

A node of 0.8 that meets such a checkpoint or entry exits with `ErrUnsupported`, which no replica takes for damage. The migration's test starts 0.8 too soon on
purpose, and then lets 0.7 go on with that disk. If the topology file is older than level 6, the node exits before it opens its log, and no byte changes.

## Showing that level 6 is the same

A small rewriter replaced each test of a rule by `true`, and folded the conditions, `if`s and `switch`es. The rest was done by hand. The program lost 3,329 lines
net, and its tests 1,194.

The frozen logs of levels 1 to 5 can no longer be replayed, but they are the best source of state that an old level wrote and a shard at level 6 still holds. So 0.7
replays each, raises it to level 6, and stores the image with hashes of what follows: the log's own later entries, or idle ones up to 40 days on.

| logs | how many | result |
|---|---|---|
| Frozen older logs, as raised images | 292 | Same feeds, images, checkpoints and table files |
| Newly frozen logs of level 6 | 95 | The same |
| All that the shard's and the registry's tests of 0.7 write, checked once | 13,600 | The same |

Three things that looked dead were not.

- **A ledger's `met`.** Only level 4 set a horizon without it, but a shard at level 6 still stores the time when such a session's first reading comes. It was in `legacy.go`, with no test of the level.
- **The search for unlisted sessions in an erasure.** Level 3 left a meter four listings, and the other sessions' rows outlive any upgrade.
- **A shard that begins with a fork.** In 0.7 a new shard had no level until its first entry, and began its hold for lost consumers then. Now it begins at level 6, and holds at the fork. Two forks in a row would have renewed the hold once more than in 0.7, so a flag keeps it to one. A first try went by a clock of zero, and broke tests whose clock starts there.

The image of a shard that has had only forks differs: it has version 13, where 0.7 wrote 3. Release 0.7 reads both.

## The upgrade, on real processes

`TestUpgrade` took a loaded cluster from 0.7 to this tree, back, forward again, and made that final, on four cores of a busy machine. Each case ran once, and its audit was clean.

| between the nodes' turns | reports | refused for overload | slowest verdict |
|---|---|---|---|
| Every node is paused | 1,415,657 | 0 | 5.8 s |
| Nothing | 1,384,380 | 117 | 5.5 s |
| Every disk is rebuilt | 1,304,482 | 217 | 5.6 s |

## What was not done

Agents, forwarders and clients do not name their release, so a node cannot tell one of 0.6 from one of 0.7, and refuses neither. Only peers name theirs, in the handshake.
Three of the seven bugs were of such programs, and left the list because those programs are no longer supported, and not because anything was mended.
Two that need data from before level 6 and the one of the drafts' conversion are now conditions on the migration's page. The last needed a cluster at level 4.

The simulation's random stream moved with the code. Seed 1 of `TestAnAcceptedLossKeepsTheReadingsThatOneSurvivorLacks` then failed with repeated readings. Of 32 seeds, 2 failed so before the change and 4 after it.
The test cut the power under traffic, and the manual says that a survivor's last entries can then come twice. It now stops the fleet first, as its neighbours do.
