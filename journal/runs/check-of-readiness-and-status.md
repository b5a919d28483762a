# Check of `/readyz`, slow nodes and the memory guard

An independent check of three fixes: [readiness in a rebuild](../bugs/all-nodes-unready-in-a-rebuild.md), [busy nodes](../bugs/busy-node-taken-for-down.md) and [drains that overfill](../bugs/drain-overfills-the-others.md).
It ran the unchanged programs as processes on four shared cores. The scripted runs had meters, but no traffic and so no audit.

## Finds

**1. After a removal, plain `/readyz` lets a second node stop too early.** Start four nodes with 300,000 meters, kill node 4, and run `cluster remove 4 --no-wait`. Wait a quarter of a second, wait until all three survivors pass, and kill node 2.

| waits on | passed after | shards that take reports 4 s later |
|---|---|---|
| `/readyz`, as 0.5's manifest does | 0.08 s and 0.05 s | 8 of 16, both times |
| `/readyz?settled` | 0.56 s and 0.61 s | 16 of 16, both times |

The cluster was healthy again once node 2 returned. This is the price that the fix chose, and the changelog names it. But upgrade.md did not say to apply the new manifest, and now it does.
0.5's written procedures all wait on `status`, so only its manifest and an operator's own scripts are affected.

**2. The dashboard is stale for as long as a node is slow.** Each poll waits 4 s, so the figures were 4.9 to 8.0 s old in both runs, against 0.8 s with no slow node. The page fades at 4 s.
This is not fixed. The page says what is true, and a longer limit would delay its warning when the whole cluster is gone.

## What held

- **The node that returns.** On three and on four nodes, twice each: a wipe, a wipe or a restart after the node was marked dead, a long freeze, and a replacement that started at once or late. Polled every 20 ms or so, that node never passed `/readyz` while it failed `/readyz?settled`.
  On four nodes, one that is marked dead passes both for up to 0.2 s, before it is given its share.
- **A slow node,** made by dropping all packets to its port but those of the mesh, in a cluster of this release and in one with two nodes of 0.5. `status` called it degraded in about 4 s. `vouch` and `accept-loss --yes` found nothing to do, in 8 to 16 s. `split` and `replace` refused.
  In the first cluster, `meters erase` and `backup` failed with an error, since they need that node, and `reweave_problems` had `node_slow`. 0.5's `status` calls the node down, and the cluster unavailable.
- **A frozen node.** The first status took 2 s and called the cluster unavailable. Later ones took 0.1 s, and called it degraded. The fault tests allow a status 5 s.
- **Memory.** The guard compares the container's limit, or the machine's total, with the node's own live heap, so other programs' use cannot move it. With mocked limits, `cluster remove` of one node in four passed at 128, 192 and 256 MiB with 1,000 meters, and at 512 MiB with 300,000.
  It refused at 256 MiB with 100,000 meters, where a node's heap was 174 MB. A node's fixed costs count as its replicas', so the guard is too careful in so small a container.
- **Tests that wait on a status.** Seven fault tests passed once each: `TestOneLinkCut`, `TestStarvedNodeKeepsItsGroups`, `TestAcceptLoss`, `TestVouchAfterAPowerCut`, `TestDeadNodeReplaced`, `TestDeadNodeRebuiltElsewhere` and `TestNoNeedlessElections`.
  The three in `test/commands` that freeze a node passed twice, and the dashboard's passed three times.
