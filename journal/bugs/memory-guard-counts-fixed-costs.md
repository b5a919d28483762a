# The guard on memory takes a node's fixed costs for its replicas'

**Found** by models, [in a small container](../runs/check-of-readiness-and-status.md) and [on twelve machines](../runs/growth-on-twelve-machines.md). It is open.

**How it showed.** With 256 MiB and a heap of 174 MB, `cluster remove` refused to raise a node from 12 replicas to 16. With 16 GiB, a dead node's rebuild waited for the end of a storm.

**Cause.** `space.MostReplicas` takes the whole live heap to grow with the replicas. On three nodes with 100,000 meters, the heap with its garbage was 257 MB with 3 shards, and 350 MB with 24. So a replica took about 4 MB there, and most of the heap was fixed.

**Considered.**

| option | why not |
|---|---|
| Leave out a fixed share | A node does not measure that share, and one that is guessed too high has all nodes killed together. On the twelve machines, 0.5 GB would have moved the limit by 0.04 GB |
| Leave out what a storm takes | A lost node's stations and searches fall on the others just as its replicas do |

The twelve machines' rebuild reached 15.7 GB with no storm, where the guard allows a heap of 15.6. So it was not wrong there by its own margin. The container was a quarter of the least that the manual asks for.

**Test.** `TestASmallNodeTakesTheReplicasThatFit`, which is expected to fail.
