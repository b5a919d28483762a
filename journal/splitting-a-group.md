# Splitting a group under load

## The problem

A cluster kept its first shards for life, so it had to begin with the 48 that it might one day need, and three nodes paid for those every day.
A study had sketched a split on paper: the metadata group records two children, the parent commits one entry, and each replica starts the children from what that entry gives it.
This entry is about making that safe on Reweave's replication, in which [a disk may be old or empty](rejoin.md) and a replica cannot tell.
[dividing-a-shard](dividing-a-shard.md) has the state's side, and [following-splits](following-splits.md) the consumers'.

## What was kept from the study, and what changed

| question | the study | as built | why |
|---|---|---|---|
| The metadata group's number | Store it | The same. Its place in `Topology.shards` is a hole | A second numbering, for groups, would have put two numbers for one thing into logs, paths and `status` |
| How a node learns of the seal | The parent answers `Moved` | The parent only declines. A node takes a child's claim to lead as proof | No new reply is needed, it works when the parent's leader has died, and there is nowhere to send a report any sooner |
| Who starts a split | The metadata leader | The shard's own leader, from the topology | Nothing has to be remembered or retried. The turn is a pure function: the lowest number among those that share a node |
| The children's voters | Named in the entry | The parent's membership at the entry, and its lineage | Every replica agrees on both already, even in a joint change. The children's offsets then follow an accepted loss by the rule that was there |
| When a child is trusted | If its parent's replica was, before the entry was stored | If the entry's term is no lower than the one that fenced this start | That is the same thing, and needs no record: such an entry was made after the process started, so no earlier life can have voted in the child |
| A parent that an accepted loss takes back | Seal it again | Split it again, and begin only the children that no node has | To seal it and no more would lose every meter of the shard, for the sake of a few seconds of log |

Three simpler designs were set aside on reasoning, without being built.

- **Checkpoint the children before they run.** That would remove the rules for parents that foster and children that rest. But the first checkpoints of a shard of 2.25M sessions took 0.7 to 0.9 s, which would double the pause, and a slow disk would turn it into refusals.
- **Route by the topology alone,** in one step. The pause would then include the wait for the shard's turn and for its kept frames to be sorted, and reports would depend on the metadata group for the first time.
- **Keep the undivided state in the parent** until a second entry drops it. Snapshots would then carry the children, and no replica could miss them. But the parent would need a second copy of its consumers, as of the seal, and the second entry still could not wait for each node's own checkpoints.

## What the paper missed

| case | what would happen | the rule |
|---|---|---|
| A node is away at the split, and later another loses its disk | Both start the children blank. An election counts [one blank vote](blank-votes.md), so the children wait for ever, with only one bad disk | A replica that is taken past the entry by a snapshot, or is dropped before it, leaves each child a floor |
| A wiped node replays the parent's log from its beginning | It would stand in the children as a member that is merely behind, which it may not be | It begins no child, unless the entry is newer than its start |
| A member holds the entry, and a snapshot takes it past | The children's first state is then on one disk | The parent keeps its log until the children have leaders |
| A process restarts, and is offered the parent's snapshot before it has replayed | Its children have logs and no first state, so a mere crash would make a bad disk | Such a parent takes no snapshot, and skips nothing |
| The placer starts a child on a node whose parent is a moment behind | That node is blank for no reason | A child waits for a parent that has data |
| An operator vouches while the entry is being replayed | The parent goes on, and the children wait again | They inherit the vouch |

## Wrong guesses

- **"Send no snapshot until the children have leaders" is safe, and stops.** After a power cut the children need all three votes. One node needed the parent's snapshot, was refused it, and so never started the children.
  Two of 600 random runs found that. While the log is kept from before the entry, a member that needs a snapshot cannot have the entry, so there is nothing to protect. Now a snapshot is kept back only from a
  member that may have it, and only while another member is away.
- **Retrying a failed hand-down.** A parent that replays its split may have deleted kept frames that have expired since its checkpoint. The link failed for ever, and blocked the parent (1 run in 700). The child now runs, and fetches what it needs.
- **A sealed shard forked its offsets after an accepted loss,** like any other. Its end then moved, although readers had been told that it was final (5 of 60 runs with both). It has lost nothing, so it no longer forks.
- **A group's last turn can begin others,** which the host's shutdown had not waited for.

## What stays open

- A child has no [mark](marks.md) until its first record is on disk. If one node restarts just at the entry and a second is lost before the children elect, they wait where the parent would have served. Deriving the mark from the parent's
  would need the parent's [roster](rosters.md) too, for a window of a few hundred milliseconds and two failures.
- If the children stay without leaders until the log fills a quarter of the disk, the parent's log is cut. Should two members then both be taken past the entry, the children are on one disk from the second snapshot until they
  have elected and been copied. All three nodes are up during that moment.

## How it is checked

`split_test.go` in the simulation has a scenario for each row of the table in [replication.md](../docs/replication.md#splitting-a-group). The random runs aim their next fault at one of five steps of a split, counted in replicas, so that it falls
between the first replica's entry and the second's. Thirteen planted bugs must be caught, about one for each rule. Two of them went unnoticed at first, which showed that their scenarios proved nothing. One needed a node
that holds the parent and has no trace of a child. The other had stopped at the wrong snapshot.

Three batches of random runs with `-splits 1` came to 3,400 runs, and 340 more that accept a loss. Besides the faults above, one ran out of patience with nothing lost: 735 kept frames, 18,000 counters old, took
over a minute to be found, under a limit of 73 frames in the far searches and with a grandchild's quarter of the cluster's rate. Each scenario then passed 80 or 200 seeds.

## What it costs

In the simulation, where dividing takes no time, the slowest report of a split waits 129 ms at the median and 177 ms at most (61 seeds, a pulse of 50 ms). The rest of a real pause is the [division](dividing-a-shard.md).

| what was tried | result |
|---|---|
| The leader tells its followers of the commit before it divides, with a heartbeat | The follower whose acknowledgement came second was not told, since a heartbeat commits only what it is known to hold. It ended a whole division later: 1,017 ms after the order, against 480 and 492 ms |
| **The same with an empty append** | All three divide at once. On a crowded machine the third ended 1 to 111 ms after the second, against 85 to 642 ms (six splits each) |
| **A leader waits for its node's last children to be stored** | Three splits in a row had taken 480, 530 and 730 ms to the first seal, as each met the last one's checkpoints. This was not measured by itself |
| Every new replica campaigns at once, rather than in turn | 128 ms against 129 in the simulation, and one real run was too noisy to tell. It was left out: it is `c.campaignAt -= second` in `Born` |

A sealed shard stays a Raft group, for its totals and for late consumers. Three idle nodes with 48 shards used 4.3% of a core each, and 6.0% with 36 sealed ones beside them, in one run of 30 s. So one costs about 0.05% of a core.
It is left out of the balance of replicas, leaders, memory and room for kept frames. Its history gets only the room that the live shards have yet to fill.
