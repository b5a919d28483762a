# Going back to three replicas after two nodes are lost never ends, and the next restart stops every shard

**Found** by a model, as a tester of release 0.6.

**What it takes.** Two lost nodes of five, which is what five replicas are for, and the manual's advice to "go back to three replicas first".

**How it showed.** `cluster replicas 3` stays at "0 of 5 groups are in place". `cluster remove` then takes both nodes, and `status --nodes-only` says "healthy: 3 of 3 nodes answer" and exits with 0. Only its row of replicas says "no failure to spare". One planned restart then stops all shards and the metadata group. With all three nodes up they wait for the two removed ones, and `status` advises only to check the network.

**Cause.** `View.commitsWithout` let a voter go only if every other was current, so each dead one kept the other. `status` judged a group by its placement alone.

**Fix.** A voter may go if a majority of the rest is current. [The order of changes](../order-of-changes.md) has the argument and the cost.
`status` calls a group degraded while it has a voter that is not placed, and offers `vouch` if a group waits for a removed one.

**Test.** `TestEveryChangeEndsAndOutlivesWhatBothLayoutsDo`, `TestAVoterThatIsNotPlacedIsAProblem`, and `TestFinds/shrink-keeps-two-lost-voters`.
