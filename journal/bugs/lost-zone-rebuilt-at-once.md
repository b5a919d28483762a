# With five replicas on six nodes, a lost zone's replicas are rebuilt with no patience

**Found** by a model, as a tester of release 0.6.

**What it takes.** One ordinary fault. One of three zones of two nodes falls silent.

**How it showed.** 11 replicas are placed anew after one `--dead-after`, and not ten. None of the manual's exceptions applies.

**Cause.** `Judge.whyNotGiveUpZone` took "no zone would be crowded" to mean that the rebuilt groups could outlive another zone. With four nodes left, that was so only because a dead node stayed placed.

**Fix.** A rebuild counts as outliving another zone only if enough active nodes are left for every replica.

**Cost.** Groups that had two replicas in the lost zone have no node to spare for nine more minutes, as in any other layout.

**Test.** `TestAZoneIsWaitedForThoughTooFewNodesAreLeftToCrowdAnother`, and `TestFinds/lost-zone-rebuilt-at-once`.
