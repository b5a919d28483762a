# Committing beside a node that is far behind

## The problem

Node C is away for three minutes, and returns as B is lost. A and C are a majority, and C still has its vote. But Raft lets a follower store an entry only after all the earlier ones, so nothing committed until C had caught up.
[An independent check](runs/fourth-release-check.md#what-failed) saw verdicts take 29 s with 40,000 meters. The leader had cut its log, and 48 snapshots went two at a time.

A snapshot's time grows with the fleet, for the tables, and with the absence, for the feeds, which the sender unpacks and the receiver packs again. At 27M meters it is gigabytes.

## Options

| option | outcome |
|---|---|
| Keep the log for as long as the vote | Not built. It took 15.7 s to fetch 180 s of log, and a start must read all that is kept |
| Send many snapshots at once, or only changed rows | Not built. Each gains a constant factor, and 10 minutes of feeds must still cross |
| Let A give verdicts without a commit | They would be lost with A, and nothing new would be acknowledged |
| Keep the tail in a second log beside Raft's | Not built. It needs its own rules for conflicts and votes, which are Raft's over again |
| **Move C's own log forward, and leave its machine behind** | Chosen. To Raft it is a snapshot that arrives at once and is empty. The real one follows |

C votes by the end of its log, which is true. The hard part is what is left if A's disk is then lost: B has the beginning of the log, and C its end.

| question | first idea | as built |
|---|---|---|
| How do B and C get together? | B sends C a snapshot, though it does not lead | C wins, passes its tail to B, and hands over. A replica with a blocked disk already did that |
| What stops B from skipping too, so that only A is whole? | Record each gap in the log, like a change of membership. But Raft takes no such change until the new leader has committed | Leaders work out the last entry that a majority holds with no gap, and call it *backed*. A gap may end only there |
| Where is that number kept? | In each record | In heartbeats and in the mark. A lower value is always safe, so no disk or restore can make it wrong |
| When should a replica skip? | Whenever it needs a snapshot | Only when commits wait for it. A wiped node then still catches up before it counts, unless it is needed |

A joint change of voters now ends only once it is backed. Otherwise a new voter that was a moment behind could replace the only other whole one.

Accepting a loss needed care. A replica with a gap has the best log, and would have had the others erased. So it counts by where its machine stands, and saves a checkpoint there before it goes on.

## The start itself grew with the fleet

A returning process could not vote until it had loaded its checkpoints. A core needs only a checkpoint's first frame, so it now starts from that.
If the rest turns out to be damaged, the core starts again as if it had found that first.

## Results

`benchmarks/run.sh absence` keeps a node away for 180 s in a storm. These ran on one virtual machine of 8 cores, with 2 for each node. Each row is one run. The first two times count from the second failure.

| code | meters | packets a second | shards | every shard serves | the node has caught up | slowest verdict |
|---|---|---|---|---|---|---|
| Before | 4M | 8,000 | 48 | 15.5 s | 16.6 s | **20.6 s** |
| After | 40,000 | 4,000 | 48 | 2.6 s | 7.0 s | 6.7 s |
| After | 4M | 8,000 | 48 | 2.2 s | 14.0 s | 6.3 s |
| After | 12M | 10,000 | 12 | 2.3 s | 18.5 s | 6.2 s |

No reading was wrong, doubled or lost in any of them. In the first, the load generator also ran up to 7 s late. I did not run 27M meters, or a longer absence.

A first pair of runs was on a machine whose load average reached 140. Both missed the deadline, with 40 s before and 34 s after. The load generator itself stood still for seconds, so they show nothing.

## How it is checked

`TestRandomGaps` has slow snapshots, nodes that keep relieving each other, and leaders whose disks are lost, with and without accepted losses. The other random runs skip too. On new seeds, about 15,000 runs with 8,000 skips broke no promise.
Staged tests cover each row of [the manual's table](../docs/replication.md#gaps). `TestNodeReturnsAfterMinutesAsAnotherIsLost` runs whole nodes, and fails on every seed without skips.

| planted bug | how it shows |
|---|---|
| A follower's replies do not tell of its gap | The group never recovers from the loss of one disk |
| A leader orders a skip to its own last entry | The same |
| A joint change ends before it is backed | The same, in a staged test |
| Records do not name the gap | Not at all. The log then fails to join its checkpoint, and the mark shows that the disk has lost something. Not kept |
| Heartbeats call every commit backed | Not at all. A follower uses the number only once it leads and is whole, and by then it is true. Not kept |

The staged test of a joint change passed at first with its rule taken out. A snapshot from the lost disk was still allowed to arrive, and healed the gap. That is mended.

The tests found three mistakes of mine:

- A follower that is receiving a snapshot drops entries without refusing them, so a new leader could not tell that it was behind. The leader now goes by the wait alone, and a follower that needs no skip just says so.
- A follower hears what is backed a heartbeat late, and could have cut its log past that. Every replica now keeps the log from there.
- In the simulation, a leader that had not loaded its machine sent it as a snapshot. Replicas then diverged. A real node would have waited for the load, but the core now refuses.

## What is left

If C is lost while its gap is open, and B then returns, B must fetch what was committed since it left. That takes three failures, and is bounded by the time that a gap stays open.
Filling the gaps is as slow as it was. Sending the feeds' packs as they are would shorten that most.
