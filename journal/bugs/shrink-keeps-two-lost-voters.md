# Going back to three replicas after two nodes are lost never ends, and the next restart stops every shard

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Two lost nodes of five, which is what five replicas are for, and the manual's advice to "go back to three replicas first".

**How it showed.** `cluster replicas 3` stays at "0 of 5 groups are in place". `cluster remove` then takes both nodes, and `status --nodes-only` says "healthy: 3 of 3 nodes answer" and exits with 0. Only its row of replicas says "no failure to spare". One planned restart then stops all shards and the metadata group. With all three nodes up they wait for the two removed ones, and `status` advises only to check the network.

**Cause, mostly from reading.** `View.commitsWithout` (internal/core/quorum/change.go) lets a voter go only if every other voter is current. Each of the two dead ones so keeps the other, and the group keeps five voters for good. `groupsOf` (internal/ops/health/group.go) judges by the placement alone, and `noLeader` (problems.go) offers `vouch` only when a node of the topology is down.

**What would be right.** Demote a voter if a majority of those that remain is current. `status` should call a group degraded while it has a voter that is not placed.

**Test.** `experiments/finds`: `TestFinds/shrink-keeps-two-lost-voters`, which is expected to fail.
