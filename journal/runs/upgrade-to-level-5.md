# The upgrade to level 5, and every release's data

A model ran all of this on real processes, on four cores of a machine that other work had overloaded. The clusters were small, so it says nothing of the time or memory that an upgrade takes.

## From 0.5, under load

`TestUpgrade` passed in its three forms: calm, with every node paused, and with every disk rebuilt. So did the test of 0.3's readers at a split. Each ran once.

`experiments/releases` adds what that lacks. It uses only the manual's commands, with 120 meters in all five profiles, and 0.5's agent, `tail` and four forwarders. Those write to PostgreSQL, Mosquitto, franz-go's Kafka broker
and the project's stand-in for a network server. After each step, every target must have each reading once. Both of these passed twice:

- Forward, a backup by 0.5's command, back, forward, final, and a split, all with 0.5's agent and forwarders. Then the new ones took over. That was over 6,000 readings.
- Forward with every program, then only the nodes back, and then the agent and the forwarders too. That was 3,120 readings.

## 0.5's own tests, against the new nodes

`their-tests.sh` leaves 0.5's client, commands, agent, forwarders and `sync` as they are, and changes only the program that serves. Before the upgrade is final 240 tests passed and 21 failed. After it 208 passed and 40 failed,
and 13 of the commands' tests of backups were left out, since one of them panics at the refusal below. All 28 tests of `sync` passed both times.

| why a test failed | before | after | was it in the changelog? |
|---|---|---|---|
| 0.5's `accept-loss` names no nodes, and is refused | 12 | 13 | Yes |
| `status` is degraded until the upgrade is final | 7 | | In the manual |
| Emptied feeds are now remade from the log, so no reading is lost | 2 | 2 | It is a fix |
| 0.5 cannot read a backup of level 5, and says so | | 16 | No |
| 0.5's `pilot` counts too few losses once `plain` frames are repaired: 21.6% for 32.6% | | 3 | No |
| A first import leaves the lower counters open | | 3 | Yes |
| Only 128 meters may share an address | | 1 | Yes |
| A known bug no longer shows | | 2 | They are fixes |

Those reasons come from each failure's output and the test's source. `docs/upgrade.md` had no step for the commands or the systemd units. Followed to the letter from another machine, it would have run 0.5's `cluster finalize`,
which says that the cluster has already taken up level 4, and exits with 0. It now begins with the commands. `finalize` also did not list that a restore at level 4 gets nothing from the stations.

## Fresh data of each release

Each commit's own programs made a cluster, a table, cursors and a spool, and a topic and a backup if they could. Its nodes were killed, and this release was started on what was left, and made final. Then every frame came again, with one whose counter had been skipped.

| written by | disks, spool, table and cursors | backup, restored and opened |
|---|---|---|
| fec473c, 0.1, c56e3ee and 0.2 | All 1,080 readings once | They had none |
| 0.3, 0.4 and 0.5 | The same, and in the topic | All 1,320 readings once |
| 8d0579b, 79bbf05, abef19f and 6699bf9 | They did not open, and now have [a migration](../bugs/drafts-of-level-2.md) | Refused then. Those of 6699bf9 now restore |

## The whole run, repeated

`experiments/releases/run.sh` ran once on 2ba4f548, in 531 s on two cores that were also compiling. All 15 tests passed, and none was skipped. One of them is the expected failure `migrated-as-another-build`.

| what | result |
|---|---|
| Fresh data of the seven commits above that need no migration, and their backups | Every reading once |
| The four other builds, migrated from logs, from checkpoints, among other releases' files, and from five nodes | Every reading once |
| From 0.5 forward, back, forward, final and a split, under load | Five targets had each of 5,400 readings once |
| From 0.5 forward, and back with every program | Five targets had each of 2,400 readings once |

## What was deleted

These served only programs before 0.5: the client's way without a consumer's ticket, the report's own count of silent meters, two checks of the shards' accounts, a history without its later readings,
and a peer's earlier boot in each message of an election. `deadcode` found one unused function. Apart from tests, only six pairs of files share six identical lines, and none of them is logic worth sharing.

These stay:

| code | why |
|---|---|
| An election's message with no roster | It is also what an unreadable roster counts as. And the only scenario that reaches the rule for joint changes needs such a voter. |
| A leader's rules at levels 2 and 3 | Old disks start at those levels, and the tests write old logs with them. |
| `inferHolders` | A roster that 0.4 stored has no holders. |
| The refusals of old readers, and a rotation's wait for an old node | Without them those would lose something in silence. |

## The samples of level 5

`testdata/v6` has what the earlier ones have, with a scheduled backup, an erasure's record and spools of version 2. A further cluster was restored and is still shut. It has the file `history`, a cold session, external ids and their index
in the archive, a meter with no AppSKey, and frames of version 2. Its shared agent has reports that were acknowledged after the backup, and others in its spool. The test opens it, and requires each of those once.
Kafka's position and MQTT's note are frozen as text, written from their types. The tables of PostgreSQL and the new `--json` outputs are not frozen.

The logs were chosen [as for level 4](../table-of-levels.md), now by `experiments/shardlogs/freeze.sh`. Of 6,189 distinct logs of up to 128 KiB, 161 each reach code that no smaller one does. They take 1 MB, and the other samples 8 MB. The replay had never hashed the cold archive, and now does.
