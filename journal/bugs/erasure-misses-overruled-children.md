# The children of an overruled split keep erased meters' keys

**Found** by a model that tested the latest fixes on b4bd3e35, as a lead. It was staged on real processes of 03077ee7.

**How it showed.** Three of six nodes split a shard, and were lost. The others accepted that, and the three returned. Once the replicas that they had set aside were deleted, `status` told of nothing more on their disks.
But each still ran both children, with their meters' keys and readings. No consumer could read those.

**Cause.** A replica is set aside when it meets a newer lineage of its group. These groups have none, and the topology lacks them, so no erasure is sent to them either.

**What was done.** It is no fix. A node raises an alert while it has a shard that neither the topology nor a parent on that node names. The alert says that no erasure reaches it, and to empty the node.
So these children are treated like the replicas that are set aside. A node deletes neither by itself, since they may be the only copy of lost readings.
`meters erase` now fails while a node raises either alert, so it no longer calls such an erasure complete. That costs one call for the status. The API's answer is unchanged.

**Why it is open.** Take a node that returns after the cluster has forgotten an erased EUI. In one history its meter was erased. In the other, the meter's registration was lost with the node, which has the only copy of its readings.
In both, the node has the meter and the cluster knows nothing of it. The first needs the data deleted, and the second needs it kept. So no rule is right for both. These three ways were weighed, and no code was written for them:

- Setting the children aside moves the same keys into a file, which no erasure reaches either.
- Deleting them may delete the only copy of acknowledged readings.
- Erasing within them needs an entry in their logs, and they have no majority if only one node returns. That node may also return after the cluster has forgotten the erased EUI. It then cannot tell an erased meter from one whose registration was lost.

**Tests.** `TestAnErasureReachesTheChildOfAnUndoneSplit` is expected to fail, as `erasure-misses-overruled-children`. `TestANodeTellsOfChildrenThatNoErasureReaches` checks the alert, and `TestAnErasureIsIncompleteWhileAReplicaIsSetAside` the command.

**The end.** No rule can choose, so the operator does. `cluster discard` deletes a node's snapshots that were set aside and its stray children, while it serves. A review proposed a timer of seven days, which could delete the only copy of acknowledged readings.
The node first fetches the topology, since an old one would make a true child look stray. It also leaves an empty file among the snapshots while it drops a child, so that the alert outlasts a crash.

Until then an erasure says that it is incomplete, in the API and the Go client too. A node that does not answer counts, if the cluster has had a loss or a restore. In any other cluster it can have set nothing aside, and applies the erasure when it returns.
So there the command names it and succeeds, as scripts that erase during an outage expect.

The expected failure demanded deletion unasked. `TestTheChildOfAnUndoneSplitHoldsUpAnErasureUntilItIsDiscarded` replaces it, and searches all tables for the key after the command.
It was also staged once on three real nodes at level 4. Two returned with both children running, the erasure named them, and after the command and a restart neither had a file of those shards.
