# Two cut links among four nodes refused a quarter of all reports

**Found** by a model that tested replication on a6eb697c. [A first fix](cut-link-evicts-a-node.md) only ended it after `--dead-after`.

**How it showed.** The links 1-2 and 3-4 were cut. Every shard had a leader, but reports were refused, while `status` said that they went round.

**Cause.** A go-between had to reach every leader, and no node did.

**Fix.** Failing such a one, a node takes a peer that hears all the nodes which it has not heard for 2 s. Commands still take no detour, so one node is marked dead after `--dead-after`, as before. `status` says so, and calls data at risk where a node has no way round.

Two smaller faults went with it. A lasting cut raised a second alert that called data at risk, beside `link_cut`, which rightly did not. And `cluster add` and `cluster remove` waited behind a cut link without saying why. They still wait, since a replica cannot catch up over it, and now name the link.

**Tests.** `TestReportsGoRoundTwoCutLinksAmongFour`, `TestALastingCutLinkPutsNoDataAtRisk` and `TestCutLinksAreSafeOnlyWithAWayRound`.
