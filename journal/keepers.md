# Keepers, and why every replica still applies

## The problem

A *keeper* votes and holds a whole copy of a shard, but not in memory. With one in each group, a node would hold two thirds of the tables, and the main job might fit in 4.5 GB.
With two in a group of five, [five replicas](five-replicas-and-keepers.md) would take the memory of three.

**They are not the default.** One design was built, and is in `experiments/keepers`. [Packed rows](packed-rows.md) were built in their place.

## On three nodes, promise 4 takes the saving back

Promise 4 lets a node that returns count at once, before it has caught up. Suppose that B has been away for minutes, and returns as A is lost. B stores new entries, and can apply none.
So C must lead every shard within seconds, and must hold every table in memory. That is so whatever a keeper stores, and however it is refreshed.
The patch's `TestASurvivorBesideAReturningNodeLoadsEveryShard` stages it, and C loaded all its keepers in each of 10 runs.

So a node of three needs the whole fleet's memory all the same, or is killed just when it has the only whole copy. Keepers would lower the usual figure, and not the size of the machine.
In a large cluster two given nodes share few shards, so a little spare memory would do. Keepers could pay there, if the placer held that memory free. In a group of five with three hot replicas, the same case takes two failures and a third replica that is behind.

## The designs

These are estimates for 27M meters on three nodes, with 12 shards of 2.25M sessions and 0.43 GB. A start must read the log within 3 s, so it can run about 450 MB past a keeper's checkpoint.

| a keeper is refreshed by | a node's peak, from 6.5 GB | CPU | what it takes |
|---|---|---|---|
| Finished feed segments and table parts, sent as bytes | 4.6 | About 6% less, by an earlier trial that sent nothing | A new stream and format. Erasure, splits, mending and backups each need a second path |
| A whole snapshot from a hot replica, stored unread | 4.6 | About 3% less | Each node sends 1.7 GB for every 450 MB of log, across zones. Erasure and splits need a second path too |
| **Loading one shard at a time, and applying its log in a burst** | 5.1 | More: each node loads 1.7 GB for every 450 MB of log | No new format or message. It was built, in 300 lines |

The last is the only one whose files are always made by the same code as a hot replica's, so erasure, splits, damage and backups need no new argument.
A replica that has just started already votes and stores before it has loaded, and passes its log on if no other can win. A keeper is a replica that goes back to that state after a checkpoint, and stays there.
It loads at once if it is asked to lead, is offered a snapshot, has a gap, sees a change of members, or has had no other leader for a second. It loads in turn with the node's other keepers when its log is in the way.

## What it gave

These are small storms of 10,000 packets a second, with `full` water meters, three nodes of 2 cores and a node killed. The log was scaled with the fleet. The machine was far overloaded, so the times are rough. Every audit was clean.
The first run had 4.5M meters and the others 3M. `experiments/keepers/run.sh` has their command. In some, the import's second pass ran on into the storm.

| three runs each | 520023fa | with keepers |
|---|---|---|
| Live heap, MB | 1,164, 863, 875 | 875, 676, 698 |
| Resident in the storm, MB | 1,616, 1,669, 1,662 | 1,374, 1,132, 1,108 |
| Peak, MB | 2,342, 2,064, 2,052 | 2,042, 1,766, 1,810 |
| CPU for a report, µs | 46, 61, 56 | 54, 60, 63 |
| Time to take two readings of each meter, at saturation, s | 26, 27, 20 | **57, 42, 52** |
| Failover, ms | 519, 512, 287 | 307, 372, 474 |
| Recovered, % | 99.10, 99.05, 99.05 | 99.04, 99.04, 98.98 |

So they save about a quarter of the heap, as computed. But **they about halve what a saturated cluster takes,** since its log is then always in the way, and a node is always loading a keeper. Recovery was a little lower in all three.

## Faults

| case | what happened |
|---|---|
| The keeper has the longest log when the leader dies | 10 of 10 runs passed, with the standby cut off for 0.1 to 0.3 s before |
| The leader dies while the standby lags by up to 20 s | 10 of 10 passed |
| The simulation as it is | Nearly every run failed, since it ends by reading each replica's feeds. The patch wakes a keeper for that reading |
| The simulation with that change | 149 of its 153 tests passed. A keeper does not save rotten tables again, or fetch the start of its history. In 5 of 132 random runs some node never became ready, which was not traced |

The simulation's loads take no time. A real one took 0.2 to 0.5 s for 375,000 sessions, so about 2 s for a shard of the main job, before its log is replayed. Four of those on two cores leave little of the 10 s.
The fault tests on real processes were not run with keepers.

## What remains

1. Memory that is held free for the keepers that two faults would wake, and counted by the guards on imports, rebuilds and splits.
2. Duties in the topology, behind a level. The patch derives them from the order of the shards, so a split or a move can change many at once.
3. A keeper that serves a consumer which can reach no other node.
4. The failures above. A keeper has no memory to save rotten tables from, so the scrub must have it rebuilt.
5. An erasure takes effect on a keeper only when it next loads, which is within two hours on a quiet node.
6. Files sent as bytes, since bursts cost more CPU than they save.
