# All nodes failed `/readyz` while they rebuilt a lost one's replicas

**Found** [on twelve machines](../runs/growth-on-twelve-machines.md). Each of eleven survivors took one replica, so a load balancer would have dropped them all, while every shard served.

**Cause.** One answer served two questions: whether clients may use this node, and whether another node may be stopped. In a rebuild the first is yes and the second is no.

| option | why, or why not |
|---|---|
| Let the one answer pass in a rebuild | Once the lost node is removed, Kubernetes would evict a pod while groups have two copies |
| Rebuild on a few nodes at a time | Groups would lack a copy for longer. Nor would it be enough, since a change of membership makes the group's other replicas unready too |
| A new path for the second question | Release 0.5 answers it with 404, so the new manifest could not go back |
| **`/readyz?settled` for the second question** | Release 0.5 ignores the query, and gives the strict answer |

**Fix.** `/readyz` leaves out a replica that has not been ready since it was placed on the node, and asks of the others only that they are current. `/readyz?settled` is the old answer, and the manifest uses it. `status` and `reweave_ready` are as they were.
A node that has restarted, or was marked dead, gets no such allowance until it has had its whole share. So a rolling restart that still uses plain `/readyz` waits for the node that it has just restarted, as before.

**What remained.** Every node failed both while [any shard had no leader](all-nodes-unready-beside-a-shard.md).

**Test.** `TestNodesServeWhileTheyRebuildALostOnesReplicas`, `TestANodeServesWhileItGainsReplicasButNotWhileItCatchesUp`, `TestOnlyThoseWhoAskWaitForAMemberToSettle`.
