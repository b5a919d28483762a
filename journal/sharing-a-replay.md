# Slack after a power cut

## The problem

One node's disk is held to 10 operations a second for 145 s, and then all three lose power. In [an independent check](runs/fourth-release-check.md#runs) some shards were then silent for 9.7, 9.8 and 5.8 s after the start.

Every group needs all three votes. Each node loaded all its checkpoints at once, and voted in a group only when that one had loaded. All nodes then replayed the groups in the same order.
A group whose longest log lay on the slow node waited for that node.

## What changed

| change | why |
|---|---|
| A replica votes and stores before its machine has loaded | Its vote rests only on its log |
| Loads take turns with replays, and a node begins with the groups that it usually leads | Each group then waits for one replay, and the nodes do different ones first. A load that the disk blocks gives up its turn after 2 s |
| A replica that another voter has waited half a second for leads just to pass its log on | That voter has finished its replay, or it would not be asking. This removes the objection that a third of the groups would fall to the slow node |

I did not time the three apart. `TestPowerCutWaitsForNoSlowReplayOfTheBestLog` needs the third, and `TestGroupCommitsBeforeANodeHasLoadedItsCheckpoint` the first.

One thing went wrong. A replica that an accepted loss has overruled sets its machine aside, and it could now hear of that before it had applied anything. It then set aside too little, or nothing.
It now ignores a newer lineage until it has replayed its log.

## Results

Three virtual machines of 3 cores took a storm of 19,000 reports a second, in 48 shards. The recorder's stories and clerks ran too, but no agents. Times count from when all three nodes listen.

| the disk was slow for | its log | the others' | the doors open | longest silence of a shard |
|---|---|---|---|---|
| 145 s | 423 MB | 225 MB | 5.3 s | 5.5 s |
| 145 s | 554 MB | 225 and 257 MB | 3.8 s | at most 5.5 s |
| 145 s | 533 MB | 225 and 257 MB | 4.7 s | at most 5.5 s |
| 280 s, with the bounds below | 618 MB | 225 MB | 5.4 s | 5.7 s |

The audits were clean. In the last run, the verdicts from before the cut had all come by 6.0 s. In the others they were timed only coarsely, and had come by 8 s. I did not run the earlier code on these machines.
That last run then slowed another disk for 195 s, and killed a second node. The slowest verdict took 8.3 s.

The first sound node to be ready takes over the groups of the other for a few seconds, since that one still counts as starting. This may cost a second, and is left.

In one start, the slow node read its 554 MB in 1.5 s. The first leader came at 1.9 s, and the last at 3.7 s. The late ones were in the slow node's third.
Replay took 2.0 of a sound node's first 9.4 CPU-seconds. The search's tables took 1.0, and the stations' handshakes 0.7.

## Three ways in which the log had no bound in time

What is left is the reading of the log, at an assumed 200 MB/s. These machines read 360 MB/s or more, perhaps from their hosts' caches.

| the log of | could reach | now |
|---|---|---|
| A sound node | Half the size of its state: about 1.8 GB at 27M meters, or 9 s | What can be read, and a quarter of it replayed, in 4 s. Checkpoints hold only changed rows, so more of them should cost little. I did not measure that at 27M |
| A leader with a member that lags | 2 GB more | 600 MB in all. The member gets a snapshot sooner, which no longer holds up a commit |
| A disk that is too slow for checkpoints | The whole disk | 600 MB. The node then takes no entries, as on a full disk, and [skips](gaps-in-a-log.md) if it is needed |

The third has been seen only in simulation. After 280 s at 10 operations a second, the real log was still just short of the bound.

An index at the end of each segment would let a start read almost nothing. I did not build it, because damage would then be found only during the replay, after the replica had voted with that log.

## A silence after a step of the clock

One run of the independent check reported 9.8 s of silence, which began 4 s after all clocks were set back. All the evidence says that it was the recorder's own.
Its line of progress, which is due every 5 s, came after 12.6 s, and that hole ends within 0.3 s of the silence. The cluster refused nothing in that time, and no verdict took over 5.3 s. A shard with no leader refuses within 2 s.
I do not know what held the recorder up. It now says for how much of a silence it did not look. In a new run, two nodes' clocks went 25 hours forward and back, and no verdict took over 5.6 s.

## Elections on long round trips

`TestLeaderRebootsAtOnceOnLongRoundTrips` allows 8 s for a verdict, at round trips of 400 ms. These are the seeds that exceeded it, of the 6,000 from 7,000,000.

| change | late seeds |
|---|---|
| None | 19 |
| A leader that is deposed by a rival with a shorter log campaigns at once | at least 7 |
| And a candidate ignores pre-votes until its ballot's time is up | 3 |
| And a replica goes on giving way to a restarted rival with a longer log, whoever else asks | 1, by 2 ms |
| Tried instead of the first: voters ignore pre-votes too | at least 30 of the first 2,000. Many ballots are doomed, and all then wait them out |
| Tried instead of the first: a candidate that could still win ignores a split vote | at least 30, up to 13.9 s |

Those seeds guided the changes. Of 3,000 new ones from 9,100,000, two were late, at 8.05 and 8.2 s. So the miss is about five times rarer, and not gone. No seed of the code as built passed the promised 10 s.
