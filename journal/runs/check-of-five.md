# A check of five replicas and three sites

A model that wrote none of that code made this check. The machine was busy with other tests throughout. No run lost a reading or gave a wrong answer.

## Found and mended

### A slow disk's log overran the reserve

In seed 51002121 of `TestFiveReplicas/two`, a slow disk of 16 MB took entries until 7.4 MB were unsynced and only its reserve of 1 MB would be left. It then stopped, as it should. But those 7.4 MB took over 8.9 MB, the log stalled, and it could never be cut.
A slow log stretches each segment up to 16 times, and reserves four more lengths ahead. It did that even when it already knew that the segment ended there, so a backlog took a quarter more than was counted. By that arithmetic it could overrun the reserve of a small supported disk too, once a quarter of it is unsynced. It has nothing to do with five replicas.

My first guess was padding between segments, which is counted. Now only a segment that stays open gets room ahead. On the commit where the seed failed, it has the same faults and passes with that change alone.
`TestAStretchedBacklogTakesNoMoreRoomThanItForetold` fails without it. A log that does meet a full disk is still [H3](../bugs/H3-full-disk-catches-up.md).

### `status` claimed a failure to spare beside a full disk

With 35 MB free beyond the reserve on one of three disks, `status` said that any one node could fail. When another was killed, the shards refused their reports with `DISK_FULL`. Without the full disk they served.
The count also took in two followers that could not reach each other, which only a unit test showed. It now leaves out a full disk, and one end of each cut link. Among five it can say one too few beside a cut link.

### A site that nobody hears waited twice

At 80 ms, the others lose a mute site after 400 ms, and their next ping tells it so. It then waited another 400 ms before it sent its stations away. It now waits for a ping and a round trip. Unlike [the earlier attempt](../three-sites.md#what-was-tried-and-undone), that puts no false gap in the peer's pace.

These are the longest waits for a receipt in six simulated runs of each, in ms. Five nodes had five replicas, and the stations were 80 ms away and had no standby.

| two nodes are | before | after |
|---|---|---|
| mute | 2,018 to 2,308 | 1,847 to 2,060 |
| deaf | 1,737 to 1,917 | 1,727 to 1,917 |
| cut off | 1,749 to 1,918 | The same |

Real processes ran side by side with and without the change, in the layout of `TestThreeSites` with five replicas at 80 ms.

| two nodes are | runs of each | before | after |
|---|---|---|---|
| mute | 6 | 1,414 to 1,672 | 1,243 to 1,444 |
| deaf | 3 | 1,778 to 1,992 | 1,559 to 1,885 |

`TestThreeSites` itself then passed, with 1,637 ms for the mute site and 1,673 ms for the deaf one. So did `TestPacketLoss`, `TestFlapping`, `TestOneLinkCut` and `TestNoNeedlessElections`.

**A deaf site is still close to 2 s,** and three runs do not show that it gained. Its leaders' heartbeats still arrive, so nobody campaigns until they step down after 800 ms. In the logs of the slowest runs, the last group then took another 500 to 600 ms to begin its election, where the first took 130.
In one of them the followers never got the word that their leader had stepped down, most likely because TCP stops sending when no acknowledgement comes. Stepping down sooner would cost an election whenever TCP loses one packet twice, so I left that.

## Reviewed

- **Turns in an election.** They decide only when a voter campaigns, so safety is not touched. A turn is only ever left out, so no delay has grown. Two that campaign at once give way or retry as before. Three voters have the same order as before.
- **The door of a minority.** I expected four added nodes that have yet to start to shut the doors of the three that run. They do not, since those have a go-between. But a minority that is cut off refuses reports for up to 1.4 s even if it serves a shard, and the manual now says so.
- **The adapted `two-nodes.sh`.** Its three changed calls give the same reports for every profile but `plain`, which it does not use, and the same size of spool. Its faults and its judgement are untouched.
- **The limit of `TestAnyTwoOfFive`.** The promise of 2 s is for a site. Only two paused nodes can make a station wait out its standby too, so the other four outages are back at 2 s, and the manual gives both limits.

## Tried on real processes, with no find

All ran at 200 packets a second under the audit. The first row's runs were excused from the deadline. Each ran once.

| what | result |
|---|---|
| Two of six nodes were wiped, restored, paused or cut off, during a split, a drain and erasures. The same befell both changes of size, with one bad disk and one pause in place of two bad disks | All four runs passed |
| A cluster of 0.5 was upgraded and grown to five, while its agents and its forwarder to a network server stayed at 0.5. Two nodes were then killed, paused and cut off | The network server got all 1,465 frames. Growth was refused before `finalize`, and the old `status` worked |
| The PostgreSQL forwarder of 0.5 ran through those faults, a split and a return to three | The table and the old `tail` each had all 5,966 readings once |
| Three of five were lost for good under load, and one of the survivors was 4 s behind | `accept-loss` went on from the other, and lost nothing. `status` gave no failure to spare until the three were rebuilt. The two survivors could then be killed |

A restore with five under load, and the Kafka and MQTT forwarders of 0.5, were not tried.
